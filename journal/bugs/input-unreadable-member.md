# An array that could not be read was passed over with `--table`

A lead from a model tester, and a regression: 6ff5b9c refused the whole `.npz`. An unreadable array has no shape, so it got no role, and beside a float table with IDs nothing was
suspected of it. A second part's `user.weight` that was a structured array was dropped. Likewise, if `user.weight` was a Python list in a checkpoint, `--table user` took `ema.user` in its place.

An unreadable array in a `.npz` now always needs `--skip`, since it may also be damaged. So does a Python value that Sheaf cannot look into, if its name answers to a choice.

Tests: "a part that cannot be read" and the next two in `test_trainer_outputs.py`.
