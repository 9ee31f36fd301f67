# `LookupResult.get` took a table that is named twice for absent

**Found** as a model tester's lead. The caller got its default, though the rows were there.

**Cause.** `Mapping.get` swallowed the `KeyError` that asks for a position.

**Fix.** It gives the default only if the request lacks the table.

**Test.** `test_get_does_not_take_a_table_that_is_named_twice_for_absent`.
