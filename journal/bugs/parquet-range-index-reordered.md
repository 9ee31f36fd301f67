# A pandas range gave IDs to reordered rows

Found by a model tester of the clients and connectors. pandas stores evenly spaced IDs only as a range, and `write_dataset` does not keep the order of its batches. Most IDs got another's row.

Such a file has several row groups, so a range is now refused there. The cost is `index=True` for a frame large enough to have several. With one group, a notice says
that the order is trusted.

**What remains.** A table of one row group that was sorted after pandas described it has lost its IDs, and looks like one that was not. Refusing every range
would close that, and refuse every small frame that pandas saves by default.

Test: `pandas_index_of_reordered_groups` in `test_python_parquet_exports.py`.
