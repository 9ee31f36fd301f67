# A version that a reader saw is not forgotten

**Suspected by** a model tester who went through the known limits. [The simulation](../simulation.md#a-check-that-asked-for-too-much) once showed a commit that reached one node before etcd was lost, after which
the others went on without it. That was before there were witnesses.

**It is no bug now.** A node learns of a version only from a save that is in force, and such a save is on a majority of the witnesses. A new leader needs a majority too, so it finds the version.

**What we tried.** On a real cluster of three nodes, the controllers' packets to two were delayed by 400 ms. As soon as a client had read version 2 from the third, with the publish still unconfirmed, every process was
killed and etcd erased. Started alone, the two knew only version 1. With the controllers back, version 2 was served with its rows, and the next publish was 3. That held in 4 of 4 runs, in two of which the third node's disk was wiped too.

Until a leader is back, a reader with that floor and only those two nodes fails, and says so.
