# Nodes whose loss was accepted ignored the recovered cluster

**Found by** a model tester who read the guards against [a rehearsed restore](restore-drill-takes-over-live-cluster.md). Two of three nodes were away, their loss was
accepted, and nodes that were in nobody's seeds took every seat. The two returned, were ready, and served their old version as current. No release had the bug.

**Cause.** The guards took any recovery that a node had not heard of for a sign of a copy. The two were a majority of their old witnesses and bore each other out,
so they dropped the catalog that their peers sent, and the notices of a leader that had moved. A router dropped those notices too.

**Fix.** A node asks for evidence of a copy: the caller has most of the node's witnesses' disks at other addresses, while those witnesses or a leader still bear the node out.
One disk cannot be in two places. Catalogs and notices are judged by this one rule. A router knows no disks, so its guard is undone.
Both went too far: see [catalogs](staggered-copy-takes-over.md) and [routers](copy-stops-live-routers.md).

Two other rules were rejected. Comparing addresses by name fails when new machines take the lost ones' names. Falling silent after a refusal would let a copy take live nodes out of service.

**Tests.** `RecoveredCallerTest.NodesWhoseLossWasAcceptedGiveWay` and `ANodeFollowsWitnessesThatHaveLeftTheirAddresses`.

**Cost.** The guard against a rehearsal is narrower. Live routers follow a copy's notice, and a copy is not recognized unless most of the original's witnesses are its own too.
The notice's two new fields, which no release has, gave way to a list of disks.
