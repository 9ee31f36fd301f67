# `undrain` during two drains stopped deltas and rollbacks

**Found by** a model tester. All three original replicas were up and complete, yet a rollback failed after 10 s for want of two.

**Causes.** A replica that had lost its seat counted only while it was marked as draining. And a successor that was fetching the base
reports the candidate as lacking, which the leader took for hopeless.

**Fix.** The leader remembers whom it has unseated, until they are released, and counts them while they answer at their addresses. They are
released from a version only once every replica holds it. Two on one machine count once. The failure's message names repair as a cause.

**Not chosen.** Counting every holder would let a parked copy be one of the two. Recording former seats in the catalog changes its format.
Awaiting a replica that is fetching the base was tried and undone: [it blocked rebuilds](waiting-delta-blocks-rebuild.md).

**Tests.** `Durability.*` in `src/control/durability_test.cc`.

**Later.** A new leader did not know whom the last had unseated, so [that memory was replaced](new-leader-fails-rollback-in-handover.md).
