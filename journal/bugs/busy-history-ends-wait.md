# A burst of other drafts ended a publish's wait for readers

**Found by** a model tester of the core. After 50 other publishes, one that was waiting for a router returned, and lookups still read the
version before.

**Cause.** The time of a decision was kept only while its outcome was among the last 50, and no time counted as long ago.

**Fix.** The times are kept by version number, for the 15 s that the wait can last.

**Test.** `Publication.ABurstOfOtherOutcomesDoesNotEndTheWaitForARouter`.

**Cost.** None.
