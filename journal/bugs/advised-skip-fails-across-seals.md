# The advised flag did not get a draft past two seals

**Found by** a model tester of recent fixes. Each rank sealed the shared folder and sent its part at once. The refusal advised `--skip '*:time'`, which was refused too.

**Cause.** [Comparing parts across seals](draft-mixes-ranks-across-two-seals.md) brought it. A skipped file counted as written in its own seal's save, which was still the older.

**Fix.** It counts as written in every save. That costs nothing without the flag.

**Test.** `test_the_advised_flag_joins_ranks_that_each_seal_the_shared_folder`.
