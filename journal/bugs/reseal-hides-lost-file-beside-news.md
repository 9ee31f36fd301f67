# Sealing again hides a lost file if another is new (open)

**Found by** a model tester of recent fixes. A sealed delta lost its `deleted.npy`, gained dense weights, was sealed again, and was half applied.

**Cause.** A seal seeks losses only if nothing is new.

**Not yet tried.** Count a loss as a change of its folder in this save.

**Test.** `test_a_seal_hides_no_lost_file_beside_a_new_one` is expected to fail.
