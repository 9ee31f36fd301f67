# One disk that was replaced between the snapshots shut the spares out of a restore

**Found by** a model tester of [an earlier fix](later-spare-changes-restores-witnesses.md), which caused it. Four of five witnesses were restored, and the restore needed `--accept-loss`.

**Cause.** The leader refused a spare whose catalog had other witnesses. Those do harm only if too few of them come back.

**Fix.** It also hears such a spare once most of that catalog's witnesses have reported, with the disks that it names. Spares that wait for nothing else count each other.

**Rejected, untried.** Hearing a spare if most of its witnesses are the leader's too. Those may not be the ones that come back.

**What is left.** A spare that starts after the restore is saved is of another history, as any later node is.

**Tests.** `LaterSpares.AreHeardOnceMostOfTheirWitnessesAreBack` and `CountEachOther`. The suite's other two guard against hearing too many.
