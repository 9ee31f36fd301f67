# A late "part finished" brought back a replaced part

**Found by** a model tester of partitions and pauses. A writer's link was down for 8 s. Its first message arrived after the part had been
written again, and the commit published the first rows.

**Cause.** The leader took whichever finish arrived last.

**Fix.** A part carries the [ticket](../tickets.md) of the answer on which it was opened, and never replaces one with a later ticket. An
attempt that does not count, also because the commit came first, gets `conflict` unless its rows are the same.

**Test.** `LateRequestsTest.AnEarlierAttemptAtAPartNeverReplacesALaterOne`, `AFinishThatComesAfterTheCommitIsToldThatItDoesNotCount`,
`PublisherTest.APartSaysWhenItWasOpened`.

**Cost.** 33 bytes for each part. Of two concurrent attempts with different rows, the earlier one can now fail.
