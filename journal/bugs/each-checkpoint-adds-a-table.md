# Each checkpoint added a table

**Found by** a model tester of recent fixes. `step-100.pt` and then `step-200.pt`, each with only `weight`, made two tables, and the first went stale.

**Cause.** [Naming a table after its file](file-without-ids-renames-table.md) brought it.

**Fix.** A lone matrix in a file with a number in its name is refused until `--table` chooses.

**Test.** `test_a_step_in_a_files_name_makes_no_table`.
