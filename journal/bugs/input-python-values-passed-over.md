# Python values that held scales or deletes were passed over

Found by a model tester of the rules on input. With `--table`, scales saved as a list of floats, or deletes as the keys of a dict, were passed over: raw codes and
deleted rows were served. A long list was recorded as integers whatever it held, and a dict with text keys only by its values.

A container without tensors now counts as something that Sheaf cannot look into, and so does a dict with a number for a key or with no values.
Beside int8 rows, float arrays of one value, of one for each column, or of two for each row also need `--skip`.

**Cost.** More flags beside int8 rows, such as for a bias of the table's width. A short dict of names and floats still passes for settings.

Tests: "codes without" and "deletes as keys" in `test_trainer_outputs.py`.
