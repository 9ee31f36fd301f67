# Ctrl-C early in a rebalance blocks publishes for 30 s (open)

**Found by** a model tester.

**Cause.** The command begins a draft and commits it in separate calls, and does not catch the signal. If it ends between them, the draft stays until its idle timeout. Nothing is lost.

**Not fixed.** A shorter timeout would abort sound rebalances whose caller is looking for the leader.

**Test.** `RetryKeysTest.KnownGapARebalanceThatIsLeftBeforeItsCommitBlocksPublishes`.
