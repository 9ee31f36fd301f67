# An upgraded node had no spare catalog until the catalog changed

**Found by** a model tester.

**Cause.** The spare was written only after the catalog, and the scrub never read it.

**Fix.** A node writes it once a leader has vouched for it after a start, and again if the scrub cannot read it. It waits for the leader since the disk may be another cluster's.
Our first form rewrote it after every pass of the scrub, which on a small node is every few seconds.

**Test.** `NodeLeaseTest.ASpareCatalogThatIsMissingIsWrittenAfterAStartOrAScrub`.
