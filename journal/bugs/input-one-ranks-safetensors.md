# One rank's safetensors file was taken for the whole table

**Found by** a model tester, with `rank1/model.safetensors` as the path. Its rows were served under rank 0's IDs.

**Cause.** The folders above the path were [judged only for a table's own files](input-table-inside-one-part.md).

**Fix.** In any format, the path, a file's folder and the folder above are refused if they are of a series, and another of that series has a file in the same place that is named alike but for numbers.
A series has a total, or a 0, or neighbouring numbers after a bare `rank`, `part` or `shard`.

Applying the older rule to all formats was rejected, since it goes by names alone. It would refuse a model that only rank 0 saves, `lora_rank8` beside `lora_rank16`, `pagerank1`, and each rank's own delta.

**Cost.** One of several ranks' whole checkpoints needs `--skip NAME:count`. Where the path has such a name, its fellows are listed.

**What remains.** Folders further up, and names such as `gpu1`, are not judged. `test_no_path_is_taken_for_more_than_it_is` is expected to fail for them.

**Tests.** The cases made by `one_of`, both refused and published, and `test_each_rank_may_publish_its_own_delta`, in `tests/interfaces/test_trainer_outputs.py`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
