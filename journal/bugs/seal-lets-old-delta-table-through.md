# A seal let an old delta's table through

**Found by** a model tester of recent fixes. This hour's job only added a table to last hour's folder, and sealed it. Both were published, though unsealed that is refused.

**Cause.** A seal waived any pause between tables, and [noted kept files](../exact-seals.md) only beside rewritten ones.

**Fix.** [One rule](../exact-seals.md#what-a-reused-folder-kept): all the tables of a delta must be of one save.

**Test.** `SealTest.ExcusesNoPauseAfterATableOfThePreviousSeal`.
