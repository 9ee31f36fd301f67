# A leader with no catalog confirmed a cancel

**Found by** a model tester of the fixes to the control plane. With etcd lost and the nodes still down, a waiting rerun was cancelled. The
nodes returned, and the key's draft was published.

**Cause.** [Cancelling a waiting attempt](cancel-misses-waiting-retry.md) saved its record in a blank catalog, which the nodes' own then
replaced.

**Fix.** Such a leader still stops the attempt, but answers `unknown_outcome`.

**Test.** `LateRequestsTest.ALeaderWithNoCatalogConfirmsNoCancel`.

**Cost.** No cancel is confirmed before a cluster's first draft has begun.
