# An export still stayed on a crawling replica

**Found by** a model tester of [the first fix](export-sticks-to-slow-replica.md).

**Cause.** After a late reply the scanner turned only among the holders that had not failed in that round. The fix's own order made the crawler the last of those.

**Fix.** After a late reply it begins a new round, with that holder last.

**Cost.** If the exporter's own link is slow, a silent holder is waited for again after each chunk.

**Test.** `TableScanTest.AfterSuchAWaitItTurnsToAnotherHolder`, whose other holder now fails in both rounds.
