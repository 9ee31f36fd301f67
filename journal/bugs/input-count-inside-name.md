# A missing file went unnoticed if its count was inside the name

Found by a model tester of the clients and connectors. `model-00002-of-00003.fp16.safetensors` was lost, and its table stayed a day old. Only the end of a name was read for `N-of-M`. Now all of it is, and the rest names the series, in PATH, in
a table's folder and for a single array.

**A regression on the way.** Names that end in each file's own hash, and `fold_1_of_5_best`, were then refused with no flag. Naming a series by its start alone would let one variant's file stand in for another's, so they still are, but `--skip NAME:count` lifts it.

**What remains.** Files in PATH such as `rank0` and `rank2`, with different tables and no count, are taken as they are. A rank's folder for `draft write` rightly looks like that.

Tests: the cases "only ..." and "one array of several" in `test_trainer_outputs.py`.
