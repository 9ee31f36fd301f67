# A router without a lease vouched for a removed version

**Found by** a model tester of [second opinions for snapshots](drop-gets-no-second-opinion.md); it was older. The routers could not reach the controllers. For 0.24 s after a discard or a drop had returned, snapshots got its cached rows.

**Cause.** No removal waits for such a router. It asked a node whether a version was current, but gave its own word that one was retained.

**Fix.** It asks a node for that too, as a client does.

**Cost.** Without a leader, a snapshot lookup that a router has wholly cached takes one more round trip, and fails if no node answers.

**Test.** `Routers.OneWithNoLeaseVouchesForASnapshotsVersionOnlyOnANodesWord`.
