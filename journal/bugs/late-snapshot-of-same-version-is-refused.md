# A snapshot of the restored version was refused as another history

**Found by** a model tester. One shard's snapshots were 15 s younger than the others, with only a retirement in between, and its nodes started late. The shard was unavailable.

**Cause.** Any catalog beyond a branch's parent was another history.

**Fix.** One that has taken no number since has no rows to protect, and its node joins.

**Test.** `Restore.OneThatHasNoLaterVersionJoinsWheneverItStarts`.
