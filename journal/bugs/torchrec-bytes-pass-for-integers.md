# TorchRec's bytes passed for integers

**Found by** a model tester. Fused rows, and floats that TorchRec had saved as bytes, were served as `uint8`.

**Cause.** TorchRec's names were recognised only once a row-wise type had been declared.

**Fix.** Such a tensor is refused unless it has scales, or is declared `uint8`.

**Test.** `test_torchrecs_bytes_are_not_taken_for_integers`, whose tensor imitates TorchRec's.
