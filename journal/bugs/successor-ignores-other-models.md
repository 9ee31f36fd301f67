# Successors were sized only for the models that had moved

**Found by** a model tester who attacked [the fix for new seats](new-seats-ignore-other-models.md). A drain in a new shard seated small spares, and the large model could not follow.

**Cause.** Only vacant seats counted the other models. **Fix.** `ChooseSuccessor` does too. **Test.** `SpareSizes.SuccessorsLeaveRoomForThemToo`.
