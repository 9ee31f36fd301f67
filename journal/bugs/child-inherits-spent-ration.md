# A forked child's own client starved

**Found by** a model tester of [the ration](spent-ration-stops-failover.md), which caused it. The child had closed what it inherited, and got 40 lookups a second where its parent got 2,900.

**Cause.** `fork()` copied the counts of the process's links, and a child never closes its parent's clients.

**Fix.** The counts are in one place, and start at zero in a child. One that keeps the inherited descriptors is like [any host that holds many](ration-out-of-reach-stops-failover.md).

**Test.** `DescriptorCounts.AForkedChildDoesNotCountItsParents`.
