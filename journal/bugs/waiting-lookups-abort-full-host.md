# Many waiting lookups aborted a ranker whose heap was full

**Found by** a model tester, with 1,500 lookups whose floor was ahead of the servers.

**Cause.** They waited in a vector, which outgrew the reserve's largest block before the reserve counted as low. The queue and the runner had such vectors too.

**Fix.** Lookups wait in lists, and the queue is a tree, so nothing is sorted under its lock either. Adding a lookup to a batch, which may need a large block, fails that lookup or batch with `no_space`.
It costs a few small allocations for each lookup, which was not measured.

**Test.** `test_a_full_heap_outlasts_many_waiting_lookups_and_a_large_caches_cut_over`.
