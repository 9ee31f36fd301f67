# A second reader's version was given again

**Found by** a model tester of [the restore's skip](snapshot-restore-reuses-number.md). The first reader to speak had seen version 2, and the second 1,000,003. The cluster went on at 1,000,002, and then made 1,000,003.

**Cause.** The leader acted on one claim in a term, to bound what a lying reader can do.

**Fix.** A later claim still moves the next number past it, if it is within 1,000,000. It aborts nothing.

**Test.** `Recovery.AReadersFarNumberIsSkippedTooAndADeltaThenNeedsItsBase`. The tester's check showed the failure; this test was not run without the fix.

**What is left.** A number that is given before its reader speaks is reused. `Recovery.KnownGapANumberIsGivenAgain…` pins that.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
