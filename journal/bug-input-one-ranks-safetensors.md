# One rank's safetensors file is taken for the whole table

**Found by** a model tester, with `rank1/model.safetensors` as the path. Its rows were served under rank 0's IDs.

**Cause.** The folders above the path are [judged only for a table's own files](bug-input-table-inside-one-part.md).

**Open.** No fix was tried. Ranks that train copies of one model save whole checkpoints under the same names, and [each widening of these rules](bug-input-rank-folder-with-suffix.md) has needed another fix.

**Test.** `test_no_path_is_taken_for_more_than_it_is`, in `tests/interfaces/test_trainer_outputs.py`, is expected to fail.
