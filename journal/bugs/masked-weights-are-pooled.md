# Masked weights were pooled

**Found by** a model tester who tried suspected faults. `Pooled(weights=...)` used the values under a mask, and took `None` for NaN.

**Cause.** Weights went straight to `np.ascontiguousarray(..., np.float32)`, which converts nearly anything, and not through the checks that IDs get.

**Fix.** `as_weights` refuses masks, also within a list, and anything but real numbers, with `InvalidArgumentError`.

**Test.** `test_bad_pooling_is_refused` in `tests/interfaces/test_pooling.py`.

**Cost.** Weights given as text, or as an array of objects, are now refused.
