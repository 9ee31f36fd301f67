# A leftover delta was forgotten, or had never been sent

**Found by** a model tester of recent fixes.

**How it showed.** A delta was published, and later ones changed its row. Its folder was sealed again with nothing new, and sent. The old row came back if four other deltas had followed, or if it went through a draft.

**Cause.** [A table's record](leftover-delta-sent-again.md) has only its last four deltas, and none that came through a draft.

**Fix.** A table's record has the time of its newest rows. A delta that a later seal found unchanged is refused if it is older. That needs no memory of it, so it holds for a draft, after a rollback, and for a leftover that was never sent.

**Cost.** 8 bytes for each table. Clocks that differ by more than the time between two saves can hide a leftover, or make a retry need `--skip '*:time'`.

**With only a marker.** The first part of a draft now stands for its delta among the last four, at the cost of a table's record in the open draft. That misses a leftover in another part alone.
Remembering every delta would grow the catalog for ever, and knowing files by content, to see through an archive, would read every unsealed delta twice. Neither was built: a seal does both.

**Test.** The deltas in `test_saves.py`. For folders with only a marker, `test_an_unsealed_leftover_delta_that_was_sent_undoes_no_later_change` is expected to fail after four other deltas, and `test_an_unsealed_leftover_part_of_a_draft_undoes_no_later_change` for a draft's second part.
