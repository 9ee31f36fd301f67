# After a rolling restart, an export stayed on a crawling replica

**Found by** a model tester of [the fix for slow links](export-collapses-on-slow-link.md), which caused it. One replica had 200 kbit/s, and the others were restarted in turn. An export of 20 s would have taken half an hour.

**Cause.** Once every holder had failed, the scanner began again with the first, and waited for it as long as bytes came. That had been written down as a cost, on the wrong guess that only a slow link on the exporter's side leads there.

**Fix.** After a reply that outlasts the usual timeout, the next chunk goes to the next holder. Nothing is wasted if the exporter's link is the slow one. A new round begins with the holders whose last rows came in time.
A cap on the wait was rejected: any cap fails some slow link that would have finished.

**Cost.** After a failed round, a crawling replica can still be given one chunk of 2 MiB.

**Test.** `TableScanTest.AfterSuchAWaitItTurnsToAnotherHolder`. The order of a new round was shown only by the tester's script.
