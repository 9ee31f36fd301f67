# After a total loss, a delta landed on an old checkpoint

**Found by** a model tester. It followed the manual, with the backup that this recommends first. The trainer's next delta went onto rows that lacked all those in between.

**Cause.** Only files that bore an export's mark counted as going back.

**Fix.** After `--next-version` on a cluster with no version, any first publish of a table keeps the guard. That ends after a week, or each day's new model would need `--base` for ever. A count of drafts was rejected, since a few busy trainers would use it up before the last model is back.

**Test.** `Recovery.AfterATotalLossSoDoAnyFirstRowsOfATableForAWeek`.

**Cost.** One `--base` for each table, even if its checkpoint is fresh.
