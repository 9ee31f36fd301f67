# `undrain` during two drains stopped deltas and rollbacks

**Found by** a model tester. All three original replicas were up and complete, yet a rollback failed after 10 s for want of two.

**Causes.** A replica that had lost its seat counted only while it was marked as draining. And a successor that was fetching the base
reports the candidate as lacking, which the leader took for hopeless.

**Fix.** The leader remembers whom it has unseated, until they are released, and counts them while they answer at their addresses. They are
released from a version only once every replica holds it. Two on one machine count once. A replica that is fetching the base is awaited.

**Not chosen.** Counting every holder would let a parked copy be one of the two. Recording former seats in the catalog changes its format.

**Tests.** `Durability.*` in `src/control/durability_test.cc`.

**Cost.** A publish whose second replica is in a long repair waits for it, for up to an hour, where it failed after 10 s.

**Open.** A new leader knows only of the replicas that are draining, so without them a publish waits for a successor's copy:
`KnownGap.ANewLeaderCountsOutgoingReplicasThatAreNotDraining`.
