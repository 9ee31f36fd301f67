# Sealing again takes a save's own files for leftovers (open)

**Found by** a model tester of recent fixes. A job sealed a delta, rewrote its dense weights, and sealed again. The delta was refused.

**Cause.** [Noting kept files](../exact-seals.md) brought it. Any rewritten file begins another save.

**Open.** A next save that wrote dense weights and no delta leaves the same folder, and must be refused. The refusal names `--as-is`.

**Test.** `test_a_delta_may_be_sealed_again_after_another_file_was_rewritten` is expected to fail.
