# Paused rankers used up the memory for everybody's replies

**Found by** a model tester who tried suspected faults. 58 rankers were paused with lookups in flight. A healthy one then lost every lookup of 1 MB, for as long as they stayed paused.

**Cause.** When the readers' 256 MiB of unsent replies was gone, a server closed the connection that asked next, and never those that held it.

**Fix.** While half of that budget is gone, a connection that holds some and has read nothing for 2 to 4 s is closed.

**Test.** `SecuredTest.ACallerThatHoldsTheReadersBudgetAndReadsNothingIsDropped`.

**Cost.** Such a ranker dials again when it wakes. Readers that stalled together still failed others for those few seconds, until [each had to leave room](stalled-callers.md).
