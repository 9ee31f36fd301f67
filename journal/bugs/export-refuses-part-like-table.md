# A table named `part-0-of-2` stopped its model's export

Found by a model tester of the input formats. [Such a folder is no longer read as a table](input-part-folder-as-table.md), but `export` still wrote one, and failed when it read its files back.

These tables now become named tensors, like others whose names no folder can have. The reader and the writer share one test of the name.

An earlier release's export of such a table needs the `--skip` that its refusal names.

Test: `test_tables_that_are_named_like_parts_are_exported`.
