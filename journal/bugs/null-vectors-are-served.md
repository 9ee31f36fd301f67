# Nulls were served as rows

Found by a model tester of the clients and connectors. `np.asarray` filled the nulls of an Arrow table or a Polars column, and widened a mixed pandas frame. Vectors must now be a tensor,
or state one plain element type. Arrow and Polars objects without nulls are refused too, until the caller converts them.

Test: `test_vectors_that_may_have_nulls_are_refused_in_memory_too`.
