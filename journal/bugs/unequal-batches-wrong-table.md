# Unequal batches in plain arrays go to the wrong table (open)

**Found by** a model tester. One user and three ads, with no `batch_sizes`, were split two and two.

**Cause.** Flat lengths do not say where a feature ends, and equal batches are their documented meaning.

**No fix is known** for plain arrays, since a sound request has the same bytes. [`batch_sizes`](jagged-variable-batch.md) is heeded. Lengths that do not divide, lists of unequal tensors and nested tensors are refused, by `sheaf.torch` too.

**Test.** `test_lengths_that_show_unequal_batches_are_refused`. `test_unequal_batches_without_their_sizes_are_not_shared_equally` is expected to fail.
