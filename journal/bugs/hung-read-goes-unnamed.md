# A read that never returned went unnoticed

**Found by** a model tester of power cuts and disks. The node stayed "behind" with no problem, and kept its seat.

**Cause.** Only writes were timed.

**Fix.** Opens and reads are timed too.

**Test.** `GuardedDisk.ShowsAReadThatHasNotReturned`.

**Cost.** None.
