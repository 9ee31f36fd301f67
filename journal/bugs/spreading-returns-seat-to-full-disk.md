# The spreader gave a seat back to a full disk

**Found by** a model tester. The seat moved 14 times in 40 s.

**Cause.** With no duty the node wrote nothing, and looked sound.

**Fix.** The leader remembers the setback. See [One test of fitness](../one-test-of-fitness.md).

**Test.** `Seating.ASeatThatWasLostForADiskIsNotGivenBackUntilItsNodeRestarts`.
