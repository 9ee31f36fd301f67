# A late unpin undid a pin

**Found by** a model tester of partitions. After a cut of 8 s, the kernel delivered the first copy of an `unpin` behind a later `pin`.

**Cause.** Only discards and drops recorded their attempts. Drains, limits and `keep-versions` had the same fault.

**Fix.** See [Keeping commands in order](../ordering-commands.md).

**Test.** `Commands.ALateCopyUndoesNothingWhetherOrNotItsRepeatArrived`, `OnlyTheSameSubjectOvertakes`.
Seen to fail in a build with the fixes taken out.
