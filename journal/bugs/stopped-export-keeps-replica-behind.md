# An export's list of IDs kept a replica behind, or got it killed

**Found by** a model tester, with nodes in cgroups of 400 MiB. After Ctrl-C in an export, its sender refused a publish that fitted `memory_limit_bytes`, and never caught up. 0.1.0 did too.
[An export and a publish that began together](export-beside-publish-gets-node-killed.md) got the sender killed.

**Cause.** A scan's sorted IDs took any room that was free, including what the limit promises to publishes. They were counted only once they were listed, and stayed until a scan reached their end.

**Fix.** A whole list is made only beside all that the store may still claim, and is counted first. Otherwise the scan goes by stretches, as it did when memory was short.
The scrub frees a list that nobody has used for 30 s. A scan that goes on later makes it again, with the same positions.

Having a publish evict lists was not built. A fetch that is short for good would evict at every retry, and a long list might never be there when its reader asks again.

**Cost.** In a container, tables of short rows are sent by stretches more often, which takes 34 passes over the table. A node whose limit is nearly all of its container always does so.

**Tests.** `Scan.LeavesTheStoreAllThatItsLimitAllows`, `ScanOrders.CountsIdsBeforeItListsThem` and `CopyTest.AScanThatIsGivenUpGivesItsMemoryBack…`.
