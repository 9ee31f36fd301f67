# One table's name broke `describe()`

Found by a model tester of unproven promises. After a folder named in Latin-1 was published, Python's `describe()` raised `UnicodeDecodeError`. It now shows
such bytes as U+FFFD. Refusing the name would also refuse stored versions and exports that have one.

Test: `test_a_name_that_is_not_utf8_hides_no_table_from_python`.
