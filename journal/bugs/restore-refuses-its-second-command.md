# The restore's second `recover` failed, if the snapshots followed an earlier one

**Found by** a model tester of the operator's tools. No row or number was wrong, but the manual's step exited with 1.

**Cause.** The snapshot's catalog was itself just recovered, so the leader skipped past a router's version before it came to the early request. It dropped that as too low, and forgot that it had been asked.

**Fix.** It remembers the number, so the repeat is raised to the leader's own and applied. **Test.** `RestoreEvidence.TheCommandCanBeRepeatedThoughTheSnapshotsFollowAnEarlierOne`.
