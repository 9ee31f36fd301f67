# A gap in `write_dataset`'s names passed

Found by a model tester of the input formats. `part-0`, `part-1` and `part-3.parquet` were published as whole, since that pattern was not on the list.
See [bug-spark-lost-middle-part.md](spark-lost-middle-part.md). Test: `dataset_gap` in `test_python_parquet_exports.py`.
