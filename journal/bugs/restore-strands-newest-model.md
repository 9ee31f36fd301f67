# Rankers of a model that a restore had lost were told that it was dropped

**Found by** a model tester. The model was rolled out after the snapshots, and published again after the restore.

**Cause.** That makes a new model, and a client keeps to the one that it connected to.

**Fix.** The error says that a restore lost the model, and the manual says that such clients must connect again. They are still refused, since the new model may belong with other dense weights.

**Test.** `DirectoryAfterRestores.AModelThatTheSnapshotsLackIsSaidToBeLost`. `tests/bugs/test_model_lost_in_restore.py` pins the refusal.
