# `dequantized()` refused pooled vectors of over 16,384 dimensions

**Found by** a model tester.

**Cause.** A sum of narrow values is float32, and was held to the limit on a stored row's bytes.

**Fix.** Float32 is converted value by value.

**Test.** `test_a_pooled_vector_that_is_wider_than_any_row_can_be_dequantized`.
