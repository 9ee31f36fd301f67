# A shard with no live replica never got spares

Found by a model tester of moves. A shard's three machines were gone, spares were idle, and the manual's cure, a publish of every table, failed for
want of live replicas. [last-holder-is-never-copied](last-holder-is-never-copied.md) has the same cause.

**Cause.** Seats did not move while none of the seated nodes was up, since "a spare would have nobody to copy from". That overlooked holders without a
seat, and that an empty replica is just what a full publish needs.

**Fix.** The exception is gone. The silent nodes stay holders, so if they return, the spares copy from them. A spare that already has a copy gets the
first seat.

**Cost.** A shard whose replicas are all away for `replace_after_s` is copied to spares when they return, where it used to stay put.

**Test.** `Seating.AShardWhoseReplicasAreAllGoneGetsSparesAndAHolderFirst`.
