# An outage used up the wait for the third copy

**Found by** a model tester of the core, from the code. One replica was paused, a commit began, and the other nodes were paused for 36 s. When they woke, the version was published with two copies, 0.6 s before the spare had the third.

**Cause.** The 30 s for parking a copy ran while the leader had no proof, and could ask nobody for one.

**Fix.** Of a gap between two checks of a candidate, only 2 s count. That covers a paused leader too.

**Test.** `Publication.TimeWithoutProofDoesNotCountAgainstTheThirdCopy`. **Cost.** After an outage, a commit waits for its third copy as long as any other does.
