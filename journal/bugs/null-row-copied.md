# A row of no bytes was copied from a null pointer

**Found by** `segment_fuzz`, under UBSan, in CI.

**Cause.** `FillSlot` passed an empty span's pointer to `memcpy`, which is undefined even for no bytes. No wrong result was seen.

**Fix.** It uses `std::ranges::copy`.

**Test.** `Slot.ARowOfNoBytesMayHaveNoAddress`. Without the fix it fails under UBSan, which `make test-asan` uses.
