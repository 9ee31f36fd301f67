# A deposed leader confirmed a pin

**Found by** a model tester of partitions. A paused leader woke during a `pin` of a version that its stale catalog had as pinned, and confirmed it. The version retired.

**Cause.** A command that changed nothing was answered with no write, so nothing fenced it.

**Fix.** Every command is a save: see [Keeping commands in order](../ordering-commands.md).

**Test.** `Commands.ADeposedLeaderConfirmsNothingThoughItSeesNoChange`.
Seen to fail in a build with the fixes taken out.
