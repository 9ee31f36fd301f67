# A noticed restore still took the next delta

**Found by** a model tester of [the first fix](snapshot-restore-reuses-number.md). The leader recorded that version 2 was lost, and then laid the next delta on version 1's rows.

**Cause.** To keep a lying reader harmless, the leader only skipped numbers, and only after the draft had been admitted.

**Fix.** It does all that `recover --next-version` does, before it admits the draft. So a delta must name its base.

**Test.** `Recovery.AReadersFarNumberIsSkippedTooAndADeltaThenNeedsItsBase`. The tester's check showed the failure; this test was not run without the fix.

**Cost.** A reader that lies can have the open drafts aborted, and every table's next delta refused until it names its base, once in a leader's term. `history` records it. That was preferred to wrong rows: after a restore of every disk, no server has anything to check a true claim against. `Recovery.AFalseClaimAbortsNoDraft` is expected to fail.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
