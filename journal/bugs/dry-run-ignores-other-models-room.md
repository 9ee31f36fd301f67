# A dry run ignored the room for other models' deltas

**Found by** a model tester. It passed, and the same publish got `no_space` at once.

**Cause.** The leader's check lacked a rule of the nodes'.

**Fix.** Both use `ModelRoom`, which moved to `src/protocol`.

**Test.** `Parking.ADryRunLeavesOtherModelsTheRoomForTheirDeltas`.
