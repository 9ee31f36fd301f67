# A spare that reaches the leader but no peer keeps a seat that it cannot fill

**Found by** a model tester of partitions, as a lead. On real processes the shard still had two copies after 90 s, while another spare was free.
`status` showed the spare as behind, `safe-to-stop` said no, and lookups and a delta went on.

**Cause.** A seat passes on for silence, a failing disk or want of room, and not for a fetch that never begins.

**Open.** A node does not report which peers it cannot reach, so this looks like a shard whose holders nobody can reach, where passing the seat on would use up every spare.

**Test.** `RecoveryTest.KnownGapASpareThatReachesNoPeer…`.
