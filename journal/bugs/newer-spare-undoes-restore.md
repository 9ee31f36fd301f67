# A spare with no snapshot undid a restore

**Found by** a model tester who followed the manual's steps for snapshots. A spare had been added since they were taken, so it kept its disk. If it reported first, the leader took its
catalog, and the restored version was retired everywhere in favour of one that nobody held. `recover` exited 0.

**Cause.** The abandoned history descends from the snapshot's, so it looks just like the newer truth after a restore of etcd alone. The leader had been told of the restore, but used that only after it had chosen a catalog.

**Fix.** While a restore is pending, a node that knows of a later version is heard only if it has a seat in the leader's catalog, or, with no catalog, a copy. The others are refused as another history.

| Option | Verdict |
|---|---|
| Hear only witnesses | Rejected. Snapshots are of slightly different moments, and a seated node with a later one would be set aside with its rows. |
| Ignore a catalog whose version no node holds | Rejected. The holders may only be slower to start. |

**Wrong guesses.** That it was enough to leave the spare unanswered. With no leader it pushed its catalog to the restored nodes, which only real processes showed. And that the leader's newest catalog was the one to compare with: while the
restore is being saved, that is above the spare's too.

**What is left.** A seated node that was not restored still prevails, and so can a spare that cannot reach the leader. The manual has such nodes start last.

**Test.** `RestoreEvidence.ANodeThatHasNoSnapshotDoesNotUndoARestoreByStartingFirst`.

**Since closed** [by design](../a-restore-makes-a-new-cluster.md). A restore makes a new cluster, which refuses whatever was not stamped for it.
