# Seats that were filled in tiers put two replicas on one machine

**Found by** a model tester of [the fix](rebalance-seats-middling-spares.md) that caused it. Three nodes on three machines asked for a new shard's seats, and a larger spare ran beside one of them. The shard ended on two machines.

**Cause.** The first tier dealt the spare a seat. The next granted wishes, as always whatever the machine. Before tiers, all wishes came first and the dealer avoided their machines. A sick or unreached node's wish did the same to any vacant seat.

**Fix.** A tier passes over a node whose wish would put it beside a replica that an earlier tier dealt. If that leaves a seat vacant, the tiers are merged as before.

**Rejected.** Merging the tiers at the first clash, which would leave all large spares idle for the sake of one wish.

**Cost.** Such a node stays a spare.

**Test.** `Placement.InAnyTiersOnlyNodesThatBothAskedForTheirSeatsShareAMachine`.
