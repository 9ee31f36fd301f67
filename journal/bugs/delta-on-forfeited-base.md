# A delta was applied on a base that a restore had lost

**Found by** a model tester of moves and restores. Once any other table had been published, the lost number passed as a base.

**Cause.** That of [a discarded base](delta-on-discarded-base.md).

**Fix.** The same. A delta with no base could be for lost rows too, so after `recover --next-version` or an accepted loss it must name one,
until its table is next published.

**Test.** `ServedTest.OnlyAVersionThatWasCurrentInTheModelIsABase`, `ADeltaAfterARestoreMustNameItsBase`.

**Cost.** The first delta to each table after a recovery needs `--base`.
