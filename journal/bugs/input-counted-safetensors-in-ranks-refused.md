# `rank0/rows-0-of-2.safetensors` and `rank1/rows-1-of-2.safetensors` are refused, though whole

**Found by** a model tester. The same layout in `.npy` is published.

**Cause.** In a part's folder, tensor files are a series of their own, since one rank's checkpoint can span several.

**Outcome.** The same files are left if each rank loses one of two, and the lost ones could hold the IDs or half of the rows. That takes two losses, but accepting it would be a wrong answer.
So the refusal, which had no way past, now names a flag: `--skip '*.safetensors:count'`. The total is then checked across the folders.

**Test.** `test_a_flag_says_that_a_total_counts_across_folders_and_it_is_still_checked`.
