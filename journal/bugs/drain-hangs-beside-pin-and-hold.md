# Beside a pinned and a held version, a repair found no room and `drain` never ended

**Found by** a model tester. A pinned version shared 99% of one table with the current version, and 99% of another with a held one.
A spare with the replicas' own memory limit stayed short of memory, as did a wiped replica. `drain` waited and gave no reason.

**Cause.** A repair patched all its tables on one base, so one came whole and shared no memory. The leader judged a spare by its limit alone, and not by how its copies fared.

**Fix.** An offer names a nearer base for each table that has one, and the node runs one scan for each base. The seal checks every digest as before.
`status` warns of a copy that finds no room. A node reports how long that has gone on, and after `replace_after_s` `drain` ends and names it.
The leader cannot time this itself: a copy's last error stays in the report during a long transfer that is going well.

**Cost.** One more field in an offer and one in a heartbeat, which older releases skip. A peer of an older release offers one base, so a repair from it may still not fit. A spare of one reports no time, so `drain` names it at its first failure.

**Tests.** `TwoTableRepairTest.PatchesEachTableOnTheCopyThatIsNearestToIt`, `Seating.StatusNamesTheSpareThatKeepsFindingNoRoomForAnOldVersion`.
