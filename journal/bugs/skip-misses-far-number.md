# A restore went unnoticed after a skip

**Found by** a model tester of [the first fix](snapshot-restore-reuses-number.md). The lost history had accepted a loss, so readers had seen version 1,000,003. The restored cluster made version 2 again.

**Cause.** The leader ignored a number that was 1,000,000 ahead, as one that it would not reach. But such a number is evidence for all the lower ones.

**Fix.** Any number that is yet to be given counts. The leader goes on above it, by at most 2^38.

**Test.** [As for the deltas](skip-forgets-lost-deltas.md), and `Recovery.AFalseClaimCannotUseUpTheNumbers`.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
