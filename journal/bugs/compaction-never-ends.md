# A small table starved compaction

**Found by** a model tester of the store. With a publish every 2 s, the files stayed at 3 times the rows.

**Cause.** A sweep began again when any segment went. And on a wasteful disk it took one segment, which was always a tiny one.

**Fix.** It gives up only the chains that have gone, and tiny segments leave room for a large one.

**Test.** `Footprint.ASweepEndsThoughASmallTableIsPublishedAtEachOfItsSteps`.

**Cost.** None.
