# A client called a live cluster gone, for good

**Found by** a model tester. It took an outage of a few seconds, and one known address that belonged to another cluster.

**Cause.** Only a node's answer ended the verdict. If a router answered first, the client polled only routers from then on.

**Fix.** A router that reaches a node ends it too. [The design](../verdicts-and-their-evidence.md) has the options.

**Test.** `AClusterIsNoLongerGoneOnceItsRouterReachesANode`.
