# `rank1.ckpt` was taken for a whole table

**Found by** a model tester. [A fix](input-table-inside-one-part.md) that gained `model.rank1`, by reading a folder's whole name, had lost this.

**Fix.** A folder whose name does not end in a number is read without its suffix. **Test.** "a rank's folder with a suffix", in `tests/interfaces/test_trainer_outputs.py`.

`model-1-of-2`, `rank1/t.npz` and `rank1/t/vectors.npy` needed [more evidence than names](input-one-ranks-safetensors.md), since whole outputs have such names too.
