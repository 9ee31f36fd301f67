# An empty partial answer killed the ranker

**Found by** the hour of `make check`: one reader died of SIGFPE, once in 5.1 million lookups. Shorter runs never met it.

**Cause.** [The fix for stale partial answers](partial-answer-is-stale.md) made `CachedIn` say 0 for an answer that withholds its cached rows, so that they would not
count as hits. The same figure was subtracted to count the IDs that went to a router. In a mixed lookup whose routed tables were all cached, those IDs now counted as routed,
though no router was called, and `Tally` divided by the number of IDs in the routed calls. It takes `allow_partial`, a split plan, and no reply from any server.

**Fix.** `CachedIn` counts what the cache had again. An answer with no rows has no statistics, so `Tally` returns at once, for copying and pooling alike.
Guarding the division would have hidden the wrong count.

**Siblings.** We listed the other integer divisions by a variable. In the client library they divide by a size of a row, a plan or a pool, or are guarded where they stand.

**Test.** `RandomBatchTest.AnEmptyAnswerCanBeReadOnEveryPath` dies of SIGFPE without the fix.
