# Pins of tiny deltas got every controller killed

**Found by** us, in following up [the same bug of nodes](pinned-versions-catalog-gets-nodes-killed.md). With 4,000 tables in containers of 128 MiB, the kernel killed the leader at the 22nd pin, and then each successor. A router in 64 MiB died at the 28th. None of our fixes caused it.

**Cause.** The catalog's limit was 16 MiB whatever the servers' memory. At that size the leader peaked at 268 MiB and a router at 121 MiB, so the chart's sizes were safe.

**Fix.** The limit is at most a 32nd of the usable memory of the leader, and of each router that has spoken within `replace_after_s`. Routers append theirs to the heartbeat. Rollbacks and drops keep the fixed limit, since a lower one would retire versions early.

**Cost.** One small router limits the whole cluster's catalog. The refusal names it. The factor is measured, with room for a router's caches, and not derived.

**What is left.** A standby's memory is taken to be the leader's, and a router of 0.1.0 reports none.

**Test.** `WaysOut.OnlyTheyPassACatalogThatWouldFillAController` and `OnlyTheyPassACatalogThatWouldFillARouter`.
