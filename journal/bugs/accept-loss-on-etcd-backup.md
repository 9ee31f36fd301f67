# On a backup of etcd, accepting the loss of retired machines forfeited a version that others held

**Found by** a model tester of the operator's tools, as a sibling of [accept-loss-of-retired-machines](accept-loss-of-retired-machines.md). The backup named only machines that had since been replaced, and the one live node was empty.

**Cause.** Unknown seeds stopped the command only if etcd was seen to be behind, and that takes a live node that knows better.

**Fix.** They always do. No leader can know that etcd is intact.

**Cost.** An administrator whose `seeds` are out of date must add those addresses to the command. The refusal lists them.

**Not changed.** With etcd seemingly intact the skip is exactly 1,000,000, as promised. Two losses accepted from one backup therefore take the same numbers; the manual lists that. `RestoreEvidence.KnownGapTwoLosses…` pins it.
Drawing a multiple in every case, as with etcd lost, was tried in `Proof::GoOnAfterLoss`. That pin then fails, and so do three tests of the control plane that hold the promised skip.
It was left out because it changes that promise, not because it cannot work.

**Test.** `Recovery.SoMustOneThatEtcdLacksSinceItMayBeABackup`.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
