# `safe-to-stop` approved a pinned version's only holders

Found by a model tester of moves.

**How it showed.** A shard was moving to three new machines, which had the current version and were still copying a pinned one. The old three rebooted, for
4 s. `safe-to-stop --wait-s` said yes for them, they were erased on that word, and the pinned version was gone.

**Cause.** An old version that no live node can supply is excused, so that a shard which was lost and published again does not block restarts for ever. One
second of silence was enough for that, and it did not matter that the silent holders were the very nodes in the question.

**Fix.** In `src/control/health.cc`:

- A version is never excused if one of the named nodes may hold it, however long that node has been silent. Only its own report that it lacks the copy counts.
- For everyone else, and for `under_replicated`, a version is given up only after `replace_after_s`. The warning that it cannot be read still comes at once.
- A replica whose disk is failing is not up to date. One that is merely full still is.

**Cost.** A dead node that may have a version's last copy is not "safe to stop" until that version retires or the node reports again.

**Tests.** `Membership.StoppingIsNeverSafeForSilentNodesThatMayHaveAVersionsLastCopies` and `AReplicaWhoseDiskFailsIsNoReasonToStopAnother`.
