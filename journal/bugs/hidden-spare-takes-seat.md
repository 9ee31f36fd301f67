# A spare that no router could reach took a seat

**Found by** a model tester. A firewall kept the routers from one of two spares, and `status` said so. That one still got a dead replica's seat, so the shard stayed under-replicated beside a sound spare. A drain onto it waited for ever, and gave no reason.

**Cause.** [Our own fix](hole-between-readers-and-node.md) made such a node count as no copy, but the choice of a spare and the drain's verdict heeded only the leader's calls.

**Fix.** It comes last for a seat, displaces no sound replica, and is named by a drain that has waited `replace_after_s` for it. It is not ruled out, since as the only spare it still makes a third copy on disk.

**Cost.** None that is known.

**What is left.** No seat moves on the routers' word. So a node that is hidden once it has its seat keeps that, with a warning, until it is drained.

**Tests.** `HiddenSpare.*`, and `UnreachedNode.KnownGapThatOnlyRoutersMissInTheEndLeavesItsSeatToASpare` for what is left.
