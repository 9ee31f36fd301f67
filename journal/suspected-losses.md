# Three leads that lost nothing

Model testers had no time for these. Each was then tried on real processes, and nothing was changed.

**A delta was reported as failed after all nodes had moved.** A shard's three replicas were killed 0 to 150 ms into a delta, and started at new addresses. Of six deltas, three succeeded and three failed.
Each verdict was true: a failed one left no row, and a rerun with the key gave exactly one version in all. Two failures took over 30 s and named an old address, since a part's writer keeps the addresses that it began with.
Asking again was not built: a node moves only by a restart, which loses the draft's rows, so it would help only before the first row.

**A parked copy was released 0.25 s after two wipes.** One replica was paused during a publish. The other two were killed and wiped at ten moments, from 0.25 s before it woke to 0.6 s after.
Up to 0.2 s after, the parked copy stayed, and served the shard alone once the woken replica was killed too. From 0.3 s it was released, and the woken replica served the shard. Every cluster healed.
A node deletes such a copy only if every replica has confirmed its own in the last 2 s, so wipes in that time leave what wipes just after it would.

**Promoting a version that was held before a shrink undoes the shrink.** It does, since a promotion moves no rows. After a hold on two shards and a rebalance to one, the second shard kept its seats,
and `safe-to-stop` and `drain` refused to give them up. The promotion and a delta had two shards, and the next rebuild one. The nodes became spares once the wider versions had retired. Every row that was read was exact.
