# A failed export deleted files that it had not written

**Found by** a model tester. While `sheaf export backup` ran, another export and the dense weights were put under `backup/`. The first export failed, and deleted them too.

**Cause.** Its clean-up emptied the folder, which it knew to be empty only at the start.

**Fix.** It removes only what it created, and a folder only if that is then empty.

**Test.** `FolderWriterTest.AFailureRemovesOnlyWhatItWrote`.
