# A refused drop happened later

**Found by** a model tester of partitions. Two witnesses paused just before `drop-model`. It failed with `conflict`, and the model was deleted when they returned.

**Cause.** The leader had applied the edit, and answered `not_leader`, which means that nothing happened. The repeat was then refused for want of proof.

**Fix.** Such a command now ends in `unknown_outcome`: see [Keeping commands in order](../ordering-commands.md).

**Test.** `Commands.OneThatMayYetBeSavedIsNotToldThatNothingHappened`, `ControlClientTest.ACommandIsRefusedOnlyIfNoTryCanHaveBeenAccepted`.
Seen to fail in a build with the fixes taken out.
