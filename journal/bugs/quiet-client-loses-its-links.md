# A client that had been quiet did not get its share of the ration back

**Found by** a model tester of [the fix for a spent ration](spent-ration-stops-failover.md). Of two clients in one process, the one that was idle through a rolling restart then failed nearly every lookup of 100 ms.

**Cause.** The ration is the process's, and a thread gives up only its own links. It did so only while it had calls, so the other client's threads, once idle, kept every place.

**Fix.** Under a ration each thread reviews its links every 50 ms, and at the cap gives up one that has been unused for a second. The quiet client then lost 75 of 7,194 lookups in its first 3 s, and none afterwards.

**Cost.** Such threads wake 20 times a second, and their first lookups after a rest may need a handshake.

**Test.** `UnderARationThatIsSpentAnIdleThreadGivesItsPlaceBack`.
