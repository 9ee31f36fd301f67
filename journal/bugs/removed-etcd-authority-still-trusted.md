# An authority that was removed from `etcd_ca` stayed trusted

**Found by** a model tester who attacked [the fix that caused it](wrong-etcd-pair-is-taken.md).

**Cause.** That fix fell back on all three files. Whoever had the old authority's key only had to fail one round.

**Fix.** It falls back on the pair alone. The authorities are those of the last `etcd_ca` that could be loaded, so a wrong one does stop the controller.

**Test.** `EtcdTest.AnAuthorityThatWasRemovedIsNotFallenBackOn`.
