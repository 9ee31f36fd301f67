# A rollout beside dead disks erased every durable copy

**Found by** a model tester. Two replicas' disks were dead, so two copies were parked on seated nodes. The sound nodes were then replaced by empty ones that were too small, each once the one before was ready.
The rollout stalled only when the rows were in the memory of the two sick nodes alone.

**Cause.** [An emptied holder stays unready](roll-through-hosts-loses-shard.md) while its version lacks copies, and that count took in copies on dead disks. So did `fewest_copies`.

**Fix.** Neither counts them. **Cost.** None.

**Test.** `FailedDisks.TheirCopiesLetNoEmptiedHolderGo`.
