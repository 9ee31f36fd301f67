# A null weight in an encoded Arrow array pooled to NaN

**Found by** a model tester who attacked [the fix for nulls](python-arrow-nulls.md). **Cause.** `null_count` is 0 if the null is in a dictionary or a run.

**Fix.** A NaN is refused in weights of any type but NumPy's, PyTorch's and lists. **Test.** `test_a_null_weight_that_arrow_does_not_count_is_refused`.
