# A rebalance seated small spares while large ones stood idle

**Found by** a model tester of [an earlier fix](rebalance-seats-unfit-spares.md). Rebuilds, or the rebalance itself, then failed with `no_space`.

**Cause.** `FillNewSeats` asked for room for one version only, and if too few spares had it, forgot which did. Its fallback, and the other two places that fill vacant seats, also took nodes that did not answer at their addresses as readily as any.

**Fix.** Seats are filled in tiers: sound spares with room for the kept versions and a draft, for two versions, for one, any sound ones, any live ones. A better tier is merged with the next if using it up
would leave a seat that only a shared machine could fill. Other vacant seats, a new cluster's too, go last to unreached nodes.

**Rejected.** A first tier of spares as large as the present replicas. A few bytes less than an ample limit would then outweigh a zone.

**Cost.** Room to rebuild comes before zones and wishes. With several new shards and too few large spares, the first shards get them all.

**Tests.** `NewShards.*`, `UnreachedNode.ComesLastForTheSeatsOfANewShard` and `NewCluster.SeatsNoUnreachedNodeWhileAnotherIsFree`.
