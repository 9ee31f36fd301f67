# Ranks' seals passed for the job's

**Found by** a model tester. A job died before its deletes and its seal. Its delta was published, since each rank had sealed its own folder.

**Cause.** The catalog recorded only that every file was in some list.

**Fix.** It also records how far the best list reached: a part, the table, the table's seal or the save's. A step down is refused. See [exact seals](../exact-seals.md).

**Test.** `InputRecordsTest.NoLesserListPassesForTheSealOfTheWholeSave` and `SealTest.SaysHowMuchOfTheSaveItSpeaksFor`.

A publisher of `cb1553f8` does not say, and is judged as before.
