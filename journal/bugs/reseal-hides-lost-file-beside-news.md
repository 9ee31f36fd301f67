# Sealing again hid a lost file if another was new

**Found by** a model tester of recent fixes. A sealed delta lost its `deleted.npy`, gained dense weights, was sealed again, and was half applied.

**Cause.** A seal sought losses only if nothing was new. No fix of ours brought that: release `cb1553f8` sought none.

| Option, on paper | Outcome |
|---|---|
| Refuse to seal after any loss | It stops jobs that remove old steps, or give their parts new names. |
| Count a loss as a change of its folder | Removing a sent delta from a queue would stop those that wait beside it. |
| The seal notes what has gone, and the publish judges | **Chosen.** Only a publish knows which files are one table. |

**Fix.** A publish is refused if a file has gone from a table's folder, or from a partition of it, that was not written again. Without `--table`, so is one that has lost a table and has no new one.
Each folder keeps only its last losses, and only while it has older files.

**Cost.** A line in the list for each such file. Removing a file on purpose beside a table that stays needs `--as-is`, even a file of settings, which is known only by its content.

**What it broke.** A model tester found two faults in its first form, and both parts are undone. It held lone and loose files to any loss beside them, and so refused `best.ckpt` beside rotated checkpoints.
And it advised `--skip deleted.npy`, which also passed over other tables' deletes.

**Left.** A loss beside such files [looks like a rotation](../inputs-that-look-alike.md). A loss that `--skip` excused replaced the note of an earlier one in the same folder, since keeping all would grow the list for ever.
Since 0.3.0 each series of names, which agree up to their first digit, keeps its first and last. So rotated checkpoints take two saves' lines, and hide no lost IDs. Only a loss between two excused ones of its own series is forgotten.
`test_a_lone_file_whose_ids_are_lost_between_seals_is_refused` and one case of the next are expected to fail.

**Test.** `SealTest.NewsElsewhereHidesNoLossFromATableThatWasNotWritten` and the three after it. In `test_saves.py`, `a_deltas_lost_deletes_beside_new_weights`, `a_queue_whose_sent_deltas_are_removed` and `test_a_new_partition_excuses_only_the_loss_of_a_whole_one`.
