# A restore ended with a snapshot that had been withdrawn

**Found by** a model tester. A wrong folder was stamped and started, and then corrected. The restored cluster named a version that no disk had. The tester also saw that a right stamp could not replace a wrong one that had replaced it.

**Cause.** The leader kept an offered catalog after its only source had gone.

**Fix.** Until a restore has ended, its catalog is given to no node, lapses 3 s after its last source, and is saved only once a source has reported again. Lapsing alone was not enough on paper: a script corrects the folder within a second. A stamp now replaces one that no leader has saved.

**Test.** `Restore.ASnapshotThatIsWithdrawnBeforeItEndsLeavesNoTrace`.

**Cost.** Empty nodes get the catalog from the leader only once the restore has ended.
