# A pasted flag numbered a table with managed collisions

**Found by** a model that tried Sheaf as a new user. TorchRec's map from raw IDs to rows was refused as a possible list of IDs, and the refusal ended with the `--skip` flags for it.
With those pasted, ID 1 got the row of another ID.

**Cause.** The map was one more bystander that *may* matter. But its name proves that row i is not ID i.

**Fix.** A table without IDs is refused if any tensor that Sheaf sees is TorchRec's map for it, and no flag lifts that, so jobs that already have the pasted flags stop too.
That covers sorted (`_mch_`) and hashed (`_hash_zch_`) managed collisions, any other module under `_managed_collision_modules`, and in-training pruning (`_itp_address_lookup`).
Saving the table with its `.ids` is the way on, also for a ranker that does the mapping itself, and so wants the IDs 0 to n - 1.

**Reading the map was not built.** It goes from ID to row, so streaming the rows needs its inverse in memory, or a read for each row. The sorted module sends every unknown ID to a shared row, where Sheaf says
missing, so the scores would still differ from the trainer's. And each of the three kinds would need its own reader, with no TorchRec here to test them against.

**Test.** `NoFlagNumbersATableWhoseIdsTorchRecMaps`.

**Left.** A checkpoint from which the map was removed, or whose file of maps is skipped whole, looks like any numbered table.
