# Machines that resumed from snapshots of their memory gave numbers again

**Found by** a model that read the manual against the code. It could not be run, since processes could not be checkpointed there.

**Cause.** Nothing restarts, so there is no cold start.

**Fix.** A node reports when its wall clock last leapt ahead of its steady one. If most witnesses' did so after the next number, the leader moves that to the clock. It needs no state, so an election changes nothing.

**Test.** `ColdStart.MachinesThatResumeFromSnapshotsOfTheirMemoryGiveNoNumberAgain`, with fake nodes.

**Cost.** Numbers also jump when most clocks are merely set forward. **Open** until the clocks are set. [The decision](../histories-that-look-alike.md) has the options, and what is left.
