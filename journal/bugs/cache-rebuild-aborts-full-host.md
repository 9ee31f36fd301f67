# A publish aborted a ranker whose heap was full

**Found by** a model tester, with a cache of 2 MB. The ranker was making no call.

**Cause.** The reserve gives no block over 256 KiB. Choosing a cache's IDs needs larger ones, and nothing on the event loop caught the exception.

**Fix.** All work that grows with the cache or the view is now guarded. A rebuild is tried again after a second, and the cut-over does not wait for it. Surges, an older version's cache, a sample and a fill's retry are done without.
A view that cannot be decoded or prepared is left whole for the next poll. That part was found by reading, and has no test.
One catch around the event loop was not tried, since it would leave every task's state half changed.

**Test.** `test_a_full_heap_outlasts_many_waiting_lookups_and_a_large_caches_cut_over`.
