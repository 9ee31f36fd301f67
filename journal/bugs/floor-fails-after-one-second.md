# A published floor was called unpublished by a reader that was cut off

**Found by** a model tester who tried suspected faults. A router was cut off for 3 s during a publish. Lookups with that floor and 10 s failed after 1 s with "not published".

**Cause.** A second without the version counted as proof, whether or not any server had answered in it.

**Fix.** The second starts again while the reader's requests for a view go unanswered. If the deadline comes first, the error is `unavailable`, which callers retry.

**Test.** `BatchRunnerTest.OnlyServersThatAnswerShowThatAFloorIsNotPublished`. **Cost.** A cut-off reader keeps such lookups until their deadlines, within the old bound of 8 million IDs.
