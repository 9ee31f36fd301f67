# A stranger kept a client from following a restore

**Found by** [the simulation of views](../view-simulation.md), in one seed of 2,000. A cluster was restored on new addresses, and another cluster's node had one of the old ones. The client knew only the controllers' address, and never followed.

**Cause.** A roll call asked the controllers only if the stranger that began it was of the reader's origin. The unrelated node began every one, and the leader's refusals fell between them.

**Fix.** A roll call asks them if such a server has been met since the last began.

**Test.** `sheaf-view-sim`, whose seeds in CI include one that fails without it.
