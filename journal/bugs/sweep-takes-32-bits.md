# The checker could not read versions above 2^32 in full

**Found by** the hour of `make check`, which called 224 versions unreadable. **Cause.** Its reader's `--sweep` had stayed at 32 bits when the record went to 64. The product was not at fault.

**Fix.** 64 bits. **Test.** `test_sweep.py`.
