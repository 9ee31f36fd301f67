# A whole series of IDs hid a repeated file of vectors

**Found by** a model tester in a dry run, and then shown on a cluster. Rank 1's folder had `ids-1-of-2.npy` and `vectors-0-of-2.npy`, and its IDs got part 0's rows.

**Cause.** In parts' folders, files are paired by folder, and their own numbers were only [pooled into one set](input-deletes-in-one-parts-folder.md) that had to be whole.
Swapped files passed too, and so did a repeat that `deleted` files hid.

**Fix.** A folder's IDs and vectors must have the same number. Without IDs, the numbers must rise with the folders'. With IDs, a part may repeat, as where ranks hold copies, unless another then has no folder.
A series for each kind of file would not do: it misses a swap, and refuses ranks that have no deletes.

**Cost.** Files without IDs that are numbered in another order than their folders must be renamed.

**Tests.** The cases made by `in_ranks`, in `tests/interfaces/test_trainer_outputs.py`.
