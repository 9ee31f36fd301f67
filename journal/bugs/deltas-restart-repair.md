# Deltas made a repair start again for ever

**Found by** a model tester of disks. A replica had lost its disk, its repair took longer than a version lives, and the nodes had memory for deltas but not for a rebuild.
A repair of 17 s had fetched the shard 4.8 times after 82 s, and held nothing. `status` named no problem.

**Cause.** A source keeps a retired version while it sends it. Each delta that did not fit at once made it let go, and the receiver then threw away all that it had.
The deltas went on because a holder in a long repair counted as their third copy.

**Fix.** [Only a whole copy counts](../whole-copies.md), so a delta waits for the repair, and no version is retired under it.

**Not chosen.** Keeping the tables that have arrived, which is a state that matches no digest.

**Cost.** Deltas pause for one repair.

**Tests.** `Durability.APublishWaitsForAThirdCopyAsLongAsThatAdvances`, `test_deltas_wait_for_one_repair_and_start_no_other`, and the simulation's handover runs.
