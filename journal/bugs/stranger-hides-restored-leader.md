# A stranger kept a client from following a restore

**Found by** [the simulation of views](../view-simulation.md), in one seed of 2,000. A cluster was restored on new addresses, and another cluster's node had one of the old ones. The client knew only the controllers' address, and never followed.

**Cause.** A roll call asked the controllers only if the stranger that began it was of the reader's origin. The unrelated node began every one, and the leader's refusals fell between them.

**Fix.** A roll call asks them if such a server has been met since the last began.

**A sibling.** A client that had joined on the leader's word then waited up to 15 s for its next turn at the controllers. Joining now gives it one.

**Test.** Without the fix, 9 of `sheaf-view-sim`'s first 300 seeds fail. Without the sibling's, only seed 1138 of 1,500 did, which CI does not run.
