# A .npz with a damaged ZIP directory was published with wrong rows

**Found by** a model tester who flipped single bits. A longer comment swallowed the entry of a table's IDs, so its rows were numbered from 0. `t0.deleted` became `t1.deleted`, and a delta deleted another table's rows.

**Cause.** ZIP's checksums cover only the entries' bytes, and the directory was taken on trust.

**Fix.** The directory must list at least as many entries as the end record counts. More are allowed, since some writers let the 16-bit count wrap around. An entry that is read must have the same name in its own header. PyTorch checkpoints get both checks.

**Cost.** No further read. An archive that was renamed only in its directory is refused, as `np.load` refuses it.

**Test.** `test_a_damaged_zip_directory_is_refused`.
