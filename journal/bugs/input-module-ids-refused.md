# A module's IDs were taken for another table's

Found by a model tester of recent fixes, whose script was lost; the cases were rebuilt from its title. In a table's folder, `module.ids` beside `module.emb.weight` was refused. The message advised
`--skip module.ids`, which would have served the rows under wrong IDs.

[The check for another table's tensors](input-table-takes-other-tables-tensors.md) took every prefix for a table's name. A list now also fits if its prefix is a module that holds the vectors. IDs fit too if they share
a file with vectors that are not named for the table, since that file does not name its tensors by table. A refusal of IDs now says to rename them.

That last exception [took another table's IDs](other-tables-ids-taken.md), and was withdrawn.

Tests: the cases "... beside ..." and "another table's IDs in a table's folder" in `test_trainer_outputs.py`.
