# A leftover delta that was already sent is applied again (open)

**Found by** a model tester of recent fixes.

**How it showed.** A delta was published, and later ones changed its row. Its folder was sealed again with nothing new, and sent. The old row came back if four other deltas had followed, or if it went through a draft.

**Cause.** [A table's record](leftover-delta-sent-again.md) has only its last four deltas, and none that came through a draft.

**Test.** `test_a_leftover_delta_that_was_sent_undoes_no_later_change` is expected to fail in those two cases, and passes after three later deltas.
