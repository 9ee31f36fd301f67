# A lost `ids.npy` numbers a table from 0

Found by a model tester that went through the known limits. A folder that has lost `ids.npy` is published with its rows under 0, 1, 2...

It was already refused if the served table has IDs, another part has them, or a checksum names the file. It is now also refused in
[an export](export-partial-copy.md), if the file is there [under another name](ids-in-settings.md), and if it left a trace such as `._ids.npy` or
`ids.done` (`ATraceOfLostIdsStopsTheNumbering`). A trace of lost deletes counts too.

With no trace, a new table's folder is byte for byte the documented layout of a table without IDs, so no check can refuse one and take the other. The
publish prints that it numbers the rows. `test_the_loss_of_all_ids_is_noticed` is expected to fail.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
