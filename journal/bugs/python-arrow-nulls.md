# A null in an Arrow column became another ID

**Found by** a model tester of the clients. In a dictionary-encoded column, a null ID got another ID's row, and deleting `[1, null]` deleted 2 as well. A null weight pooled to NaN.

**Cause.** `np.asarray` fills nulls in. [The earlier fix](masked-weights-are-pooled.md) knew only NumPy's masks, and Arrow's objects were refused only as vectors.

**Fix.** IDs, deletes and weights pass one function, which now refuses anything with a `null_count` above 0. **Test.** `test_a_null_in_an_arrow_column_is_refused`.
