# A column of IDs passed for a table

Found by a model tester of the input formats. An [n, 1] array of text, floats or int16 counted as another table, and a scalar offset as nothing, so rows were numbered from 0. Now no array with one value for each row is excused, nor any integer.

The cause, the rule and its cost are in [bug-ids-in-settings.md](ids-in-settings.md). Test: "IDs as a column of str", "a first row as a scalar" in `test_trainer_outputs.py`.
