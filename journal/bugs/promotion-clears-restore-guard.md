# A promotion lifted a restore's guard on deltas

**Found by** a model tester of the recovery fixes. A version that was held in the snapshots was promoted again after the restore. The next delta needed no base, though the lost history had changed those rows.

**Cause.** The promotion gave its tables a new number, so they seemed to have been written since the restore.

**Fix.** Promoting a version from before the restore counts as overtaking changes, so the next delta must name its base.

**Test.** `Recovery.PromotingWhatWasHeldBeforeARestoreLeavesDeltasGuarded`. The tester's check showed the failure; this test was not run without the fix.
