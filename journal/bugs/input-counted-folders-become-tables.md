# `user-0-of-2` and `user-1-of-2` became two tables, and `user` stayed old

**Found by** a model tester.

**Cause.** A folder was [refused as a table](input-part-folder-as-table.md) only if its name had nothing but a part's number.

**Fix.** Any total in its name is refused, unless it counts epochs, folds or the like. An export, a draft and `--table` are exempt, since each says that the name is a table's.

**Cost.** A table that is named so needs `--skip NAME:count`, also in an earlier release's export.

**Test.** `test_counted_folders_become_tables_only_if_asked`.
