# A repair got its sender killed

**Found by** a model tester of the store, by reading, and then [run in a memory cgroup](../in-a-memory-cgroup.md). A node of 700 MiB held 25.5 million rows of 4 bytes, within its limit. When its peer came back empty, the kernel killed it.

**Cause.** A scan goes by ID, so its sender sorts the table's IDs: 8 bytes a row, outside every account. For short rows that is more than a container leaves beside the limit.
Exports, rebalances and the rewriting of a damaged segment list IDs too, and a rebalance listed every ID before it dropped the other shards'.

**Fix.** The list is counted as the server's memory. If it would not fit, a sample divides the IDs into about a thousand ranges, and the sender sorts a 32nd of the table at a time. Positions are the same either way, so any peer can still take a scan over.

Refusing the scan was weighed: a full node could then be neither copied nor rebalanced, which is the cure for being full.

**Cost.** Such a sender goes over the table 34 times. That repair took 31 s on a busy machine, where a slightly smaller one that just fitted had taken 7. Its peak was 631 MiB.

**Tests.** `ShortScanOrdersTest.*`, of which two fail if the list is always made whole, and `CopyTest.APeerThatIsShortOfMemorySendsTheSameChunks`. `Rewriting.CountsItsIds…` has the damaged segment.
