# A short stall stretched a node's lease

**Found by** a model tester. A node was cut off, and stalled for 0.8 s as its lease ended. Lookups that waited in its sockets got rolled-back rows unmarked.

**Cause.** Serving threads read a word that the agent set twice a second. The guard for pauses knew only those of 1.5 s, and assumed that they began with a whole lease.

**Fix.** Each reply compares the lease's end with the clock.

**Test.** `NodeLeaseTest.ALeaseEndsThoughTheAgentIsStalled`, `HealthTest.ALeaseEndsThoughNobodySaysSo`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
