# The queue of a table that is added again is refused

**Found by** a model tester of [the fix that caused it](leftover-delta-reaches-next-model.md). A base and three deltas were sealed while the old table still changed. The table was dropped and added from that base.
The first two deltas were refused as leftovers, and the third went in. `cb1553f8` takes all three.

**Cause.** The new table inherits the time of the old one's last change.

**Open.** The fix stays, since the old bug served a wrong row, and this refusal names its flag. Both cases of `test_a_new_tables_queue_outlasts…` are expected to fail.
