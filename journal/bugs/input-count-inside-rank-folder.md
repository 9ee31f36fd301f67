# A lost rank's folder was not missed, though each file's name had the total

**Found by** a model tester. `rank0` to `rank2` held `vectors-N-of-4.npy`, and a quarter of the table became "missing".

**Cause.** Inside a part's folder, the folder's number replaced the file's, and its total with it.

**Fix.** Such names are a series of their own, which must be complete. **Test.** "a total inside the folder of the only rank that is left", in `tests/interfaces/test_trainer_outputs.py`.
