# Packed IDs deleted other rows

**Found by** a model tester. A `bytearray` that held the ID 777 deleted 0, 3 and 9.

**Cause.** NumPy takes an untyped buffer for uint8.

**Fix.** Such buffers are refused, as `bytes` were.

**Test.** `test_packed_ids_are_not_taken_a_byte_at_a_time`.
