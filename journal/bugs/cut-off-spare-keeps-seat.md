# A spare that reaches the leader but no peer keeps a seat that it cannot fill

**Found by** a model tester of partitions, as a lead. On real processes the shard still had two copies after 90 s, while another spare was free.
`status` showed the spare as behind, `safe-to-stop` said no, and lookups and a delta went on.

**Cause.** A seat passes on for silence, a failing disk or want of room, and not for a fetch that never begins.

**Fix.** Nodes now [count their progress](../whole-copies.md). After 30 s with none, while another holder has the copy, a further node parks the shard. After `replace_after_s` the seat passes on.
The fear that this would use up every spare when nobody can reach the holders was unfounded: an unseated node is a spare again, and may be tried after a minute.

**Tests.** `RecoveryTest.ASpareThatReachesNoPeerLosesItsSeatToAnother`, and `Seating.ASuccessorKeepsItsSeatOnlyWhileItsRepairAdvances`.
