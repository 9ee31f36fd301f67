# A ranker that held a third of its own descriptors got no failover

**Found by** a model tester of [the ration](spent-ration-stops-failover.md), which caused it. With one zone paused at a time, lookups failed for as long as the pause lasted: "Too many open files".

**Cause.** The ration is three quarters of the limit. If the host held over a quarter, it was never reached, so no silent or idle link gave up its place.

**Fix.** A dial that finds no descriptor spends the ration: for 2 s it is seven eighths of the links that the process has. The library's own other descriptors [count too](many-clients-take-all-descriptors.md).

**Rejected.** Counting the host's descriptors. Older kernels tell that only by a listing, which itself needs one.

**Cost.** Such a host still meets its limit for moments. The manual's share for it is a quarter.

**Test.** `DescriptorCounts.AShortageSpendsTheRationForAWhile`, and the tester's script on real processes.
