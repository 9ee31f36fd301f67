# Idle connections got all replicas of a full shard killed together

**Found by** a model tester. Nodes of 256 MiB held 198 MiB of rows, and died at about 2,500 of the 4,096 connections that their quota allowed. `cb1553f8` has it too.

**Cause.** The quota was a share of the whole container, as the rows' limit and a router's caches are, and the shares added up to more than the whole.

**Fix.** The quota also asks the ledger, which measures. With no room it counts as reached, so callers share the places that exist. One for each 2 MiB is always allowed, which fits in the ledger's margin,
so that a publish which reserves all the room shuts nobody out for its sake alone. Unfinished handshakes have the same bound.

**What failed.** The first fix admitted until the ledger had no room at all, and passed its unit test. The real nodes still died. We blamed the handshakes of those who are refused, and left room for them. They died again.
The cause was a second bug: a connection that had ended while it awaited its turn to shake hands stayed in the pacer's queue, with its TLS state. The newest goes first, so in a storm none was ever freed.
The queue now keeps no such connection, and drops its entry. The tester's nodes then stay at 238 MiB.

**Cost.** A full server turns new readers away.

**Test.** `WithItsMemoryFullAServerTakesOnlyAFewAndSharesThose` and `StepsWhoseOwnersHaveGoneDoNotPileUp`.
