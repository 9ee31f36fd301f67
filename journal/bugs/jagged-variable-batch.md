# A batch size for each feature sent IDs to the wrong table

A lead from a model tester. The manual said to pool a `KeyedJaggedTensor` with `kjt.lengths()`, and the lengths were shared equally among the features. With
batches of 1 and 3, the second feature's first bag was looked up in the first one's table.

The flat lengths do not show it: they are also a valid request with batches of 2 and 2. The evidence is `stride_per_key()`, and there was no way to pass it. Now
`batch_sizes` takes it, and the manual's recipe has it. C and C++ always had a count for each feature. TorchRec is not among the test tools, so the test has plain lists.

Requiring `batch_sizes` would close the hole for everyone, and break every program that pools several features. It was not built.

**What remains.** A program that follows the old recipe with unequal batches whose total divides evenly. Nothing that it passes differs from a right request: the keys are a list, and the values and lengths plain tensors, with no way back to their owner.
`test_unequal_batches_without_their_sizes_are_not_shared_equally` is expected to fail.

Test: `test_each_feature_may_have_its_own_batch_size`.
