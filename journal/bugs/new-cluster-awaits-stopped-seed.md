# A new cluster that was reported up refused its first publish for a stopped seed

**Found by** the model-written checks `drain-of-stand-in-hangs` and `stale-release-deletes-last-copy`, whose set-up failed. [An earlier fix](blank-nodes-found-second-cluster.md) caused it.
Straight after `cluster up` they restart the controllers and kill a node. The publish then said that this node may have a catalog.

**Cause.** `cluster up` returned once the leader had heard every node. Nodes ask their seeds once a second, and only under a leader. So for a moment only that leader knew that the seeds were empty, and the next one did not.

**Fix.** The leader's status names the nodes that have yet to hear a seed which it sees up and empty. `cluster up`, `add` and `restart` wait until there are none. The guard is unchanged.

| Option | Verdict |
|---|---|
| Ask the seeds sooner | Only narrows the race. |
| Hold back a node's `/ready` until it has heard its seeds | Rejected. A supervisor that starts each node once the last is ready would never start the second. |
| Let one node's sighting excuse a seed for all | Rejected. A spare that was cut off since before the founding would excuse the nodes that have the rows. |

**Cost.** Before the first publish, those commands take about a second longer. The status message has one more field.

**What is left.** Sightings are kept in memory. If a seed stops before the first publish, and the leader and a node that lists it both restart, it is awaited.
So it is where nodes are started by other means, if it and the leader stop within a second of the nodes' joining. See also [a spare that joins later](added-spare-blocks-first-publish.md).

**Tests.** `Recovery.StatusNamesTheNodesThatHaveYetToHearARunningSeed` and `test_a_cluster_that_is_up_publishes_without_its_first_leader_and_a_seed`.
`Recovery.KnownGapASeedThatWasSeenEmptyIsAwaitedOnceTheLeaderAndANodeHaveRestarted` pins the case of the two restarts.

**Since closed** [by design](../founding-on-request.md). Only `sheaf init` founds a cluster, and no seed is awaited.
