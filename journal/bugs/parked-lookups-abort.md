# Lookups that waited for a version aborted the router

**Found by** a model tester of the read path. 64 large lookups waited for the next version, and the router died of `source_count() < kMaxSources` when it came.

**Cause.** A parked lookup gives back its share of the limit on bytes in flight, and all that woke started as one batch, past the queue. Nothing bounded a batch, and 32 GiB of rows
need more calls than a `RowRef` can number.

**Fix.** Beyond the first 4 MiB of rows, woken lookups go through the queue again. A batch is full at 16 MiB of rows or 500,000 IDs, and a `static_assert` shows that a full batch with one more lookup of the largest
size can be numbered. That also covers lookups that start again.

**Tests.** `BatchRunnerTest.OfManyLookupsThatWaitedForAVersionMostGoThroughTheQueueAgain`, and `AnyNumberOfTheLargestLookupsCanStartTogether`, which aborted before.

**What failed.** At first every woken lookup went through the queue, which could add 1 ms at each cut-over. `read_targets` then missed its p99.9 with lost packets. The late lookups that
we traced were not at a cut-over: a ranker's connections to all of a shard's replicas, or to all its routers, were stalled at once, and the change had only shifted the random draws. The release before
misses that figure too, in 1 of 8 runs of `sheaf-read-sim` with 20 rankers. That weakness stands.

**Cost.** None for ordinary traffic.

**Siblings.** The other `SHEAF_CHECK`s of the read path were read for a caller's way to them, and one was found: [an oversized reply](large-hot-list-abort.md).
`HedgedCaller::OnRefusal` held a reference into a vector that could grow meanwhile; it now holds the index. With the reference put back, `HedgedCallerTest.ALateRefusalMayBeTheFirstToMeetACandidate` reads freed memory under AddressSanitizer.
