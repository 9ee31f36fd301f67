# A restored cluster published a draft before the operator could act

**Found by** a model tester of the recovery fixes. The snapshots were taken during a commit, which was then cancelled, and other rows became version 2. After the restore the leader finished that commit by itself, as version 2.

**Cause.** The manual had the nodes start first, because `--next-version` needed proof. With proof, the leader goes on with any commit.

**Fix, in part.** The operator can now go first. A leader without proof remembers the request, and applies it before any draft moves, aborting them all. It cannot save it, so the command ends in `unknown_outcome`
and is run again once the nodes are up.

**Test.** `Recovery.ANextVersionThatIsAskedForBeforeTheNodesStartComesBeforeTheSnapshotsCommit`. It was not run without the fix.

**What is left.** If the nodes start first, as in the tester's check, or the leader changes in between, the number is still reused: the cluster is exactly as after a power cut, and an accepted commit must then run to its end.
Holding back an inherited commit until its caller asks again would close this, and break that promise; it was not tried. It is [a restore that no reader outlives](snapshot-restore-reuses-number.md).
`test_unseen_restores.py` shows it, and is expected to fail.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
