# Under deltas, a disk that was too small kept its seat

**Found by** a model tester. In 81 s the disk filled seven times, and the seat never moved to the free spare.

**Cause.** A node remembered a refusal only with the version that did not fit, and deltas retired that first.

**Fix.** `ShardProgress` keeps it for the model's shard until a copy is whole, at no cost. The spare now has the seat after 28 s.

**Test.** `NodeRepairTest.AShortageOfRoomOutlivesTheVersionThatMetIt`.
