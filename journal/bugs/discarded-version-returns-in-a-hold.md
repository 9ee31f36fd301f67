# A discarded version could return to a router for a moment

**Found by** a model that read `Directory::Consider`. It was shown in a test of the engine, and not on processes.

**Cause.** While the leader holds a new version back, a node that loses the leader releases it. That node's view then outranks the others', though its catalog may be from before a discard or a drop.
A router that takes it loses its lease, but only at the next review, up to 50 ms later. Meanwhile it took the cut-off node's rows of the discarded version as confirmed.

**Fix.** A lookup of a held version always needs a node's word, which comes with the rows that it must fetch anyway. And the lease is reviewed whenever engines are started, so a dropped model's never runs under it.

| Option | Outcome |
|---|---|
| Refuse a view of an older revision | Rejected. If that node is the last survivor, a running reader would never get the version that it serves. |
| Merge the two views | Rejected. Routers would pass on a view that no catalog ever had. |

**Test.** `LeasedRouterTest.ItDoesNotVouchForAHeldVersionThatOnlyACutOffNodeHas`. The dropped model's part has none.
