# The leader gave a number again while `status` showed it on a node

**Found by** a model tester who set out to refute [the argument](snapshot-restore-reuses-number.md) that only the operator can tell of a restore which no reader outlives.

**How it showed.** A spare that had not been restored came up before any publish. `status` said that another history had reached version 2. A delta with no base then became version 2.

**Cause.** Only readers' claims moved the next number. The heartbeat of a node of another history was refused before anything was noted from it.

**Fix.** Such a node's highest number, published or proposed, counts as a claim. Discarding the history applies it at once, since nothing shows it afterwards.

**Not done.** If that node is a witness which returns after the leader's first save, its version stays shut out, though nothing has been published since. Adopting it would undo the commands confirmed
meanwhile, and the other nodes take no catalog that does not descend from theirs. `Recovery.KnownGapAWitnessThatReturns…` pins that.

**Test.** `Recovery.ANumberThatANodeOfAnotherHistoryHasIsNotGivenAgain`.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
