# `rank1.step100` was taken for a whole table

**Found by** a model tester who attacked [the fix for `rank1.ckpt`](input-rank-folder-with-suffix.md). Rank 1's first row was served as ID 0.

**Cause.** Only a name's last number was read.

**Fix.** [The search for another rank's file](input-one-ranks-safetensors.md) reads each number that follows `rank`, `part` or `shard`, or has a total, wherever it stands. Totals of epochs, folds and the like do not count.

**Cost.** A whole model in `model-1-of-2`, beside another, needs `--skip NAME:count`.

**Tests.** The cases made by `one_of`, in `tests/interfaces/test_trainer_outputs.py`.
