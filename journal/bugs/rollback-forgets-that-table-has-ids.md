# A rollback forgot that a table has IDs

**Found by** a model tester. After a rollback to a numbered version, a save that had lost `ids.npy` was published.

**Cause.** The trainer's habit of writing a list outlasted a rollback, but not that of writing IDs.

**Fix.** `KeepHabits` keeps both, in rollbacks and promotions, whether or not the rows change.

**Test.** `InputRecordsTest.ARollbackDoesNotForgetThatTheTrainerWritesIds`.
