# A spare's old disk overthrew a restore

**Found by** a model tester of moves and restores. After a restore from snapshots, a spare returned with a catalog of the abandoned history and a higher epoch. The leader dropped its own for it.

**Cause.** The higher ballot always won. The only fence was a skip of the epoch, which was a fixed size, lived in the leader's memory, and was left out if the number did not rise.

**Fix.** A catalog that does not descend from etcd's is another history, and the leader takes a ballot above it. The exception is one that an administrator began while none began etcd's: then etcd is a backup
from a forfeited history, and must give way. `--next-version` always records a branch, with the serials that it skips and the epoch to reach, in one save.

**Test.** `Recovery.ASpareOfTheAbandonedHistoryDisplacesNothingAndCanDiscardItsCopies`, `ABackupOfEtcdFromAForfeitedHistoryGivesWay`.
The first failed in a build with the fixes taken out; the second guards the exception.

**Cost.** A field in the catalog. If etcd is lost before the leader has met the spare, the higher ballot still wins.
