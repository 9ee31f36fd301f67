# Time without proof used up a publish's wait for stale nodes

**Found by** a model tester. A partition took a replica and two spares, three of five witnesses, from the leader just as a rollback was saved. They vouched for each other at the old version.
After 17 s the spares came back, and the rollback returned 0.6 s later. The replica's lease had not ended, so up to 12 of 40 clients got the withdrawn rows.

**Cause.** The wait for readers ends after 15 s, which assumes that no node can renew a lease on the older version meanwhile. That holds only once most witnesses know the new one.
The limit on a drop's or a discard's wait had the same fault.

**Fix.** Both limits count from when most witnesses report that they know the change, and begin again if they cease to. A publish's also begins again after 2 s in which the leader was paused or had no proof.

**Not chosen.** Only stopping the clock without proof misses witnesses that are heard but take no catalog. With no limit on reported leases, one such node could hold up every publish.

**Cost.** After such a partition the command returns about 4 s later, or up to 15 s if a server lags. It waits without limit while most witnesses lack the change and a node may rely on them.

**Test.** `FarWitnessesTest`. Its first form parted the nodes a step too late, when they already knew the version.
