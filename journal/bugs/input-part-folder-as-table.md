# A part's folder was published as a whole table

Found by a model tester of the input formats. With PATH one level too deep, `part-0-of-2` became a table's name, or replaced a table with half of its rows. Only files were held to a count in their names.

A folder that is named as a counted part is now refused as a table, and outside `draft write` as PATH, unless `NAME:count` is skipped. For Parquet, `expected_rows` vouches. A folder such as `epoch-3-of-10` is no part.

Tests: "one part's folder" and "a table's folder of parts' folders" in `test_trainer_outputs.py`, and `test_one_parts_folder_is_no_table`.
