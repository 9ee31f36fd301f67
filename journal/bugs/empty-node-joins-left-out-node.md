# During a stamped restore, an empty node joined one that was left out

**Still open. Found by** the simulation, in seeds 5001385 and 5001483 at `fd3aecbd`. The restore ended, but the leader refused a node that had started with no cluster, for having the earlier cluster's disk.

**Cause,** by reading the traces. Once a leader has a stamped snapshot, it hands out no catalog until the restore has ended. So a node that starts then [never hears which cluster is awaited](emptied-node-joins-rehearsal.md),
and takes the catalog of a node that was left out and still runs. The traces do not show whether that was a seed's answer or a call. The second has been possible again, with silent seeds, since [this fix](empty-node-with-dead-seeds-stays-empty.md).

**Tried.** Nothing yet. The leader's reply could name the awaited founding.

**Way round.** Stop every node before a restore, as its first step says, or empty the refused node's disk again.

**Test.** `EmptyNodeTest.KnownGapNorOnceThatLeaderHasASnapshot…`.
