# A Parquet file with unwritten blocks was published

Found by a model tester of the input formats. A hole inside a page of floats decodes as zeros. Only the other formats' reader asked for [the check for holes](killed-writer-memmap.md). Now each Parquet part that has no checksum gets it.

Test: `hole` in `test_python_parquet_exports.py`.
