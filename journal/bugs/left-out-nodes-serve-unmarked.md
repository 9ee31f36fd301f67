# Nodes that were left out of a restore served the abandoned version unmarked

**Found by** a model tester. A shard had moved to new machines after the snapshots, and nobody erased those. The leader refused them, yet running clients stayed with them.

**Cause.** They were a majority of their own witnesses, and gave each other leases. They could not see that the leader was their heir, since its hello had no ancestors.

**Fix.** A refused node gives and takes no lease, nor does one that finds an heir at a seed. If both hold, it falls silent, and readers follow the heir.

**Test.** `NodeLeaseTest.NodesThatALeaderRefusesServeOnlyWithAMark` and `NodesThatWereLeftOutOfARestoreGiveWayToIt`.

**Cost.** Controllers on another cluster's etcd now get every answer marked. It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
