# `_metadata` vouched for another day's parts

Found by a model tester of the clients and connectors. Only the counts of rows and bytes were compared, which are the same every day, so a half-overwritten folder passed. Each column's packed size,
and its least and greatest value where both footers have them, are now compared too.

Test: `dask_half_overwritten_with_equal_sizes` in `test_python_parquet_exports.py`.
