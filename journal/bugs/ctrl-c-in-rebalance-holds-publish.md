# Ctrl-C early in a rebalance blocked publishes for 30 s

**Found by** a model tester. Nothing was lost.

**Cause.** The command begins a draft and commits it in separate calls, and did not catch the signal.

**Fix.** `rebalance`, `rollback` and `promote` cancel a draft that they have not committed. After the commit they end in `unknown_outcome`, and the draft goes on.
A shorter idle timeout would abort sound rebalances whose caller is looking for the leader. Committing with the first call would turn its clean failures into unknown outcomes.

**Test.** `ControlClientTest.AnInterruptBeforeTheCommitCancelsTheDraft`.

A command that is killed outright in that moment still leaves its draft until the idle timeout.
