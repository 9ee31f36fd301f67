# A restored copy made healthy live routers refuse lookups

**Found by** a model tester of [an earlier fix](lost-nodes-ignore-recovered-cluster.md), which caused it. 13% of routed lookups failed.

**Cause.** Routers took the notice of the copy's leader, whose leases then named a view that no live node had.

**Fix.** A router takes no notice while a leader gives it leases. With none, it still follows the copy.

**Test.** `Routers.OneThatHasALeaderTakesNoNoticeOfAnother`.
