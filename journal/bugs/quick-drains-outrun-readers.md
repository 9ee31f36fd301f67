# Lookups with short deadlines failed when a small shard's replicas were all drained

**Found by** a model tester, who saw three failed lookups. The check for [an earlier bug](drain-whole-shard-fails-lookups.md) repeats it with a deadline of 30 ms: 8 lookups in 7 rounds were refused by all three old holders. At 100 and 300 ms none was.

**Cause.** Clients ask for the view every 2 s. A small shard was copied and its old holders released sooner. A refused lookup asks for the view too, but only after 20 ms, at most every 250 ms, and gives up at half its deadline.

**Fix.** The leader releases no holder of a shard while all of its replicas took their seats in the last 4 s.

**Rejected.** Asking for the view at the first refusal. The lookup would still have to fetch it and connect to new nodes within its deadline, and older clients would not gain.

**Cost.** The last of such drains takes up to 4 s longer.

**A client that was paused** has not polled. Twelve direct clients were stopped while a shard was drained, and each then made one lookup. With 30 ms none failed, in any form of the code. With 12 ms, from none to all did, by the machine's load.

| Attempt | Outcome |
|---|---|
| Ask several servers for the view at the first refusal | Undone. The overdue poll has asked already, and more handshakes on its thread gained nothing. |
| Wait for the view beyond half of the deadline | Undone. Connecting to the new holders takes as long as fetching the view, so such a lookup only failed later. |
| Start again the moment that the view comes, and not at the next review | Kept. |

**What is left.** A lookup with less time than two handshakes fails, as a new client's would. Only old holders that kept their copies for any paused client could prevent that, and then no drain would end.

**Test.** `WholeShard.KeepsItsOldHoldersUntilReadersHavePolledForTheNew`.
`WholeShard.ANewLeaderKeepsThemToo` and `MovedShardTest.ItDoesSoTheMomentThatTheViewShowsThem`. `KnownGapAShortLookupGivesUpBeforeItLearnsOfNewHolders` pins the rest.
