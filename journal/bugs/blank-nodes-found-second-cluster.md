# Empty nodes founded a second cluster while etcd was lost

The simulation met this in seed 2000345, and its fault was then narrowed, on the ground that nothing could tell such nodes from a new cluster. A model tester
who checked that change showed it on real processes, and refuted the argument. The narrowing is undone.

**How it showed.** etcd was lost, the old nodes were down, and enough empty nodes started to fill every seat. A publish was confirmed as version 1 again. The old nodes
returned as another cluster, with their rows intact, and a new reader could get either.

**Cause.** A leader with no catalog founded a cluster once every seat had a live node. But these nodes' `seeds` were silent and had never reported, which is evidence.

**Fix.** A node with no cluster reports the seeds that it has not seen empty, and the leader founds nothing while one of them is unaccounted for (`control/founding.h`). `recover --accept-loss ADDRESS...`
is the way out, and skips numbers as any loss without etcd does. Two siblings are covered too: a node that reported a catalog and died before sending it, and a seed that cannot read its folder yet.

| Option | Verdict |
|---|---|
| Wait only if most seeds are silent | Rejected. Two wiped replicas, a spare and one survivor that is away is a case that promise 3 covers. |
| Compare the seeds with the addresses that nodes advertise | Not enough: `localhost:7101` is not `127.0.0.1:7101`, and such a cluster would never be founded. It stays as the quick path, and the node also asks each seed itself. |
| Count the members of the blank catalog in etcd as seen | Rejected. A backup of etcd from before the first publish lists them all. Only this leader's and the live nodes' own sightings count. |
| Let `--next-version` excuse the seeds | Rejected. After a restore it is given before the nodes start, which is just when spares could found a cluster. |

**Cost.** A new cluster whose `seeds` name a node that was never started publishes nothing until it starts, or the list is corrected. `status` and the publish say so.

**What is left.** If every seed comes back empty as well, nothing that runs has heard of the other nodes. Every disk and setting is then as at a first start, which must found a cluster.
`test_empty_nodes_found_no_second_cluster_although_they_are_each_others_seeds` is expected to fail.

**Tests.** `Recovery.EmptyNodesFoundNoClusterUntilEverySeedHasReported` and the three after it, and `tests/scenarios/test_founding.py`.

At first the guard also [refused a new cluster's first publish](new-cluster-awaits-stopped-seed.md).

**Since closed** [by design](../founding-on-request.md). Only `sheaf init` founds a cluster, and no seed is awaited.
