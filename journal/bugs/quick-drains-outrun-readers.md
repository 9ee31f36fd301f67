# Lookups with short deadlines failed when a small shard's replicas were all drained

**Found by** a model tester, who saw three failed lookups. The check for [an earlier bug](drain-whole-shard-fails-lookups.md) repeats it with a deadline of 30 ms: 8 lookups in 7 rounds were refused by all three old holders. At 100 and 300 ms none was.

**Cause.** Clients ask for the view every 2 s. A small shard was copied and its old holders released sooner. A refused lookup asks for the view too, but only after 20 ms, at most every 250 ms, and gives up at half its deadline.

**Fix.** The leader releases no holder of a shard while all of its replicas took their seats in the last 4 s.

**Rejected.** Asking for the view at the first refusal. The lookup would still have to fetch it and connect to new nodes within its deadline, and older clients would not gain.

**Cost.** The last of such drains takes up to 4 s longer.

**What is left.** A new leader does not know when seats moved, and a client that was paused has not polled. Lookups then depend on the earlier fix, which needs time.

**Test.** `WholeShard.KeepsItsOldHoldersUntilReadersHavePolledForTheNew`.
`WholeShard.KnownGapANewLeaderReleasesItsOldHoldersBeforeReadersHavePolled` pins the new leader's case, and `BatchRunnerTest.KnownGapAShortLookupGivesUpBeforeItLearnsOfNewHolders` the paused client's.
