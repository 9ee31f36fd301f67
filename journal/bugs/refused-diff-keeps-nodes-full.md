# A refused diff left the nodes full

**Found by** a model tester. After a large `--diff` got `no_space`, so did a delta of 1% and a rebuild, until the nodes were restarted.

**Cause.** A patch was admitted on the free slots of any arena of its table, though it can use only its base's. Its seal grew those arenas up to the limit, and they kept the blocks when it failed.

**Fix.** A patch counts only its base's arena. [Empty blocks go back](../arenas-give-blocks-back.md) after a seal that found no room, and before any draft is refused.

**Test.** `Footprint.ADeltaThatIsSealedAndThenAbortedLeavesItsRoomToOtherTables`.
