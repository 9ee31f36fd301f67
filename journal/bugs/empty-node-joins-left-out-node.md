# During a stamped restore, an empty node joined one that was left out

**Found by** the simulation, in seeds 5001385 and 5001483 at `fd3aecbd`. The restore ended, but the leader refused a node that had started with no cluster, for having the earlier cluster's disk.

**Cause.** Once a leader has a stamped snapshot, it hands out no catalog until the restore has ended. So a node that started then [never heard which cluster is awaited](emptied-node-joins-rehearsal.md),
and took the catalog of a node that was left out and still ran.

**Fix.** Every reply to a heartbeat names the awaited founding, and the node joins no other until a leader says otherwise.

**Cost.** One field is appended to `HeartbeatReply`. An empty node that reaches no leader still joins its seeds' cluster, since it must catch up with no controller.

**Tests.** `EmptyNodeTest.NorOnceThatLeaderHasASnapshot…`, `Restore.AnEmptyNodeHearsWhichClusterIsAwaitedUntilItEnds`, and both seeds in `Simulation.SeedsThatOnceFailedPass`.
