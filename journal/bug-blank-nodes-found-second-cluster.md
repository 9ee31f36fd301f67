# Empty nodes can found a second cluster while etcd is lost (open)

The simulation met this in seed 2000345, and its fault was then narrowed, on the ground that nothing could tell such nodes from a new cluster. A model tester
who checked that change showed it on real processes, and refuted the argument. The narrowing is undone. Other changes have since moved the draws, and
no seed from 2,000,000 to 2,001,699 meets the bug.

**How it shows.** etcd is lost, the old nodes are down, and enough empty nodes start to fill every seat. A publish is confirmed as version 1 again. The old nodes
return as another cluster, with their rows intact, and a new reader may get either.

**Cause.** A leader with no catalog founds a cluster once every seat has a live node. But these nodes' `seeds` are silent and have never reported, which is evidence.

**No fix has been tried.** The tester's proposal is to found a cluster only once the seeds that the nodes name have reported, with `recover --accept-loss` as the
way out. If the seeds themselves come back empty, nothing can tell.

**Test.** `tests/bugs/test_blank_nodes_found_second_cluster.py` is expected to fail.
