# Four documented layouts were refused

Found by a model tester of the input formats.

| Layout | Cause | Now |
|---|---|---|
| A skipped object in a `.npz` | One array failed the whole file | It is an unreadable array, which `--skip` can name |
| A table's own folder of part folders | Any subfolder meant a version folder | Part folders count, if they hold `.npy` or HugeCTR files, or PATH has the table's name |
| A `.pt` in a part's folder | Never read | Read if nothing else is |
| `nn.Buffer` | Pickled through `_rebuild_from_type_v2` | Unwrapped for `torch.Tensor`; attributes other than flags are judged as Python values |

A `.pt` directly in a subfolder stays refused, or `checkpoints/model.pt` would become a table.

Test: "an object in an archive", "a table's own folder of parts", "PyTorch files in the folders of parts", "a buffer" in `test_trainer_outputs.py`.
