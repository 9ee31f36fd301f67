# A rehearsed restore replaced the live cluster's rows

**Found by** a model tester of the operator's tools. Snapshots were restored at other addresses, and test rows published there. Seconds after the copy's
controllers stopped, the live cluster served those rows.

**Cause.** The copy's catalog kept the address of a live spare, and descended from the live catalog. Its nodes sent it there, and the live leader took it
from the spare. The copy's leader also told the spare and the routers where it was, and they turned to it.

**Fix.** One guard for each way in:

- A node that its leader or most witnesses bear out takes no catalog from a caller that has most of those witnesses' disks at other addresses. It takes it from those that it asks.
- A leader's notice says where its witnesses are, and a node judges it by the same rule. None is sent while a restore waits to be saved.
- A leader refuses a restore if most of the disks that witnessed it report from other addresses, and know nothing of it.

The first guard alone passed the tester's script, but not an outage of the live controllers. Refusing every branch that the leader's witnesses lack was rejected:
nodes whose loss was accepted must still give way. The first two guards at first refused any recovery, and [kept them from doing so](lost-nodes-ignore-recovered-cluster.md).

**Tests.** `test_restored_copy.py`, `RecoveredCallerTest.TheCatalogOfACopyIsTakenOnlyFromAPeerThatTheNodeAsked`, `SpareWithACopysCatalog.*`.

**Cost.** The notice lists up to nine disks and addresses.

**Open.** To a node that hears neither its leader nor most witnesses, the copy looks like a real restore, and it passes that on when they return. A test is marked
as expected to fail. So is one in which the copy's router shows its version to live nodes: the live leader then skips numbers and ends open drafts.
A router cannot judge a notice, and follows any. A copy is not recognized unless most of the original's witnesses are its own too.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
