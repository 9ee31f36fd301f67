# A reader's own pause passed for a second of denials

**Found by** tests that failed by chance on a crowded machine, with `version_unavailable` for a version that was published. We first made three of them try again, which hid it.

**Cause.** The promise is that such a lookup fails once servers have answered for a second without the version. It counted a second on the clock, unless a request had been unanswered for half of that.
A reader that was paused, or whose directory's thread was, had asked nothing, so nothing was unanswered.

**Fix.** Each answer counts for 100 ms at most, and time with none does not count. The three tests ask once again. It was not [the routers' lack of a version](default-client-stays-with-half-blind-routers.md), which ends in another code.

**That caused a bug.** Where a round trip took over 100 ms, a false floor was refused only after ten of them. Now the time for which a request is out counts too. The reader's own pause still does not,
since it notices that its review is late, and a request that is out for half a second starts the count again, as it always did. `SoDoesASecondOfThem` and `NoPauseCountsThoughARequestWasOutMeanwhile` show both sides.

**Test.** `APauseOfTheReaderDoesNotShowThatAFloorIsNotPublished`. In `OnlyServersThatAnswerShowThatAFloorIsNotPublished` the servers now keep answering, where one answer stood for a second of them.
