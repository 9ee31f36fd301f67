# A checkpoint that was saved without its data was served as zeros

A lead from a model tester. Under `torch.serialization.skip_data()`, `torch.save` leaves a hole for each tensor, with a CRC of 0. Sheaf took any CRC of 0 for "PyTorch was told to
write none", and excused the file's holes because it was an archive.

An archive without CRCs has none for its pickle either, so that now decides. Otherwise 0 is checked like any value, which also catches a copy that has filled the holes.
A tensor without a CRC gets the check for holes.

**Cost.** A file whose holes were filled in afterwards, without new CRCs, is refused: nothing shows that all were.

**What remains.** With CRCs off as well, a copy that fills the holes is byte for byte a checkpoint of zeros.

Test: `test_a_file_saved_without_its_data_is_refused`.

**Since then,** what was left is [refused after an earlier publish](../input-records.md) that had the IDs, the files or a list, and `test_input_records.py` has its tests.
