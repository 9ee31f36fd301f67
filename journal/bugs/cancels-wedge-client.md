# A ranker that cancelled its late lookups never recovered

**Found by** a model tester of the clients. After a 3 s pause of one shard, at 8,000 lookups/s, none succeeded again, and cancelled ones ended after 14 to 19 s.

**Cause.** Each cancel posted a review of every waiting lookup, to each thread and to the queue. A loop runs all that is posted before it reads a socket. So newer lookups
became late, and were cancelled in turn.

**Fix.** Cancels share a review, which rests four times as long as it ran, up to 50 ms. Finding the one lookup would need an index that every lookup pays for.

**Cost.** With thousands waiting, a cancel can take 50 ms longer.

**Test.** `MergedTask.RequestsShareARunUnlessItHasBegun` fails if each request posts. `SparesAnEngineATaskForEachCancel` fails if either the threads or the queue get a task for each.
