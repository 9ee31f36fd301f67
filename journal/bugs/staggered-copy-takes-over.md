# A restored copy whose nodes started one by one replaced the live rows

**Found by** a model tester of [an earlier fix](lost-nodes-ignore-recovered-cluster.md), which caused it. The test that it replaced had covered this.

**Cause.** The copy's first catalog moved one address, and a copy was recognized only once most had moved.

**Fix.** A caller's catalog is suspect if it has most of the node's witnesses, and any of them elsewhere. [That was not enough](copy-led-by-non-witness-takes-over.md). Notices keep the milder rule: after the controllers and one node
have moved, a notice is all that tells the others.

**Test.** `RecoveredCallerTest.ACopyWhoseFirstNodeAloneHasStartedIsNotHeeded`.
