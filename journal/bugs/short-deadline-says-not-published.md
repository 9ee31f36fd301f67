# With a deadline under 500 ms, a published version was called unpublished

**Found by** a model tester's record of requests: a snapshot's lookup of 12 ms, on a busy machine. Pausing the routers for one lookup showed it 12 times of 12.

**Cause.** [The earlier fix](floor-fails-after-one-second.md) said `unavailable` only after 500 ms of silence. Any shorter wait still counted as proof, and the default deadline is 100 ms.

**Fix.** The check is now positive. A lookup gets `version_unavailable` only if a server has answered a request for the view that left after the lookup came.

**Test.** `BatchRunnerTest.AShortWaitWithNoAnswerDoesNotShowThatAFloorIsNotPublished`.

**Cost.** Requests for the view are 10 ms apart, so a shorter lookup of a version that does not exist may get `unavailable`.
