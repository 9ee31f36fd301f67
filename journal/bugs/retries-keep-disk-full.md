# Retrying a publish kept a disk full

**Found by** a model tester of the store. A publisher that tried every 2 s was refused for as long as it went on.

**Cause.** Each refusal made the store forget how little room it had, so it tried the largest merge again.

**Fix.** It remembers that until a sweep has ended.

**Test.** `Footprint.AFullDiskIsSweptThoughEachRefusedDraftAsksForAPurge`.

**Cost.** None.
