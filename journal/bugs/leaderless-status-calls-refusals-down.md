# With no leader, `status` told a caller who may not read that every node was down

**Found by** a model tester of the operator's tools, with a certificate that had only `admin`, and with a reader limited to 0.

**Cause.** Without a leader, `status` sends each holder a read of no rows. It took a refusal of the caller for the node's death.

**Fix.** Such a node is up. Its copies are not counted as missing, and a warning says that they were not checked. `permission_denied` counts only [after a hello](leaderless-status-calls-strangers-up.md).
Letting any right make that read would check the copies too, but would put an exception into the check of rights.

**Test.** `RightsTest.WithNoLeaderStatusDoesNotTakeARefusalOfItsCallerForAnOutage`.
