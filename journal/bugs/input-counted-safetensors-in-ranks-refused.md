# `rank0/rows-0-of-2.safetensors` and `rank1/rows-1-of-2.safetensors` are refused, though whole

**Found by** a model tester. The same layout in `.npy` is published.

**Cause.** In a part's folder, tensor files are a series of their own, since one rank's checkpoint can span several.

**Open.** No fix was tried. The same files are left if each rank loses one of two, and the lost ones could hold the IDs. Names without the total are published.

**Test.** `test_a_total_of_tensor_files_may_count_across_folders` is expected to fail.
