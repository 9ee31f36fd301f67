# Spares that were cleared to stop got all seats of a new shard

**Found by** a model tester. The job then stopped them, and erased the shard.

**Cause.** Only `safe-to-stop` read reservations.

**Fix.** A reserved node gets no duty, and no holder is released on the word of a reserved replica. See [One test of fitness](../one-test-of-fitness.md).

**Test.** `ReservedSpares.GetNoSeatAndNoCopy`, and `Drain.AReservedSuccessorReleasesNobody`.
