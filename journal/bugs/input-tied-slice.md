# A tied name may be a slice

Found by a model tester of the input formats. `save_model` keeps one of several tensors that share storage, and notes the other names. Sheaf published
each as the whole kept tensor, so a slice of a fused table was served with other IDs' rows.

The note is the same for the whole, a slice and a transpose, so nothing in the file can decide. A noted name is now refused, and one source
may be chosen twice: `--table clicked --table viewed=clicked`. Ties in a PyTorch file record their offsets and shapes, and need no flag.
Comparing with the served table's size would not protect a first publish.

Test: "a tied name that may be a slice", "a tied name in a table's folder" in `test_trainer_outputs.py`. Also `test_tied_modules_are_both_served`.
