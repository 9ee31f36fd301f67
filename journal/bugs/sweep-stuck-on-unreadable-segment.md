# A segment that could not be read stopped compaction until the scrub came

**Found by** a model that read the store. Nothing was lost, but no space was freed meanwhile, and the node still confirmed the copy once its disk's probe had passed.

**Cause.** A sweep had a segment rewritten from memory after a wrong checksum, but not after a failed read.

**Fix.** It goes by the scrub's rule. Testing the step's code alone would have been wrong, since a failed write has the same one: only reads count.

**Test.** `Sweeping.MendsASegmentThatItCannotReadButNoneForAFailedWrite`.
