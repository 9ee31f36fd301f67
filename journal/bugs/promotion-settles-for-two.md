# A promotion was confirmed with two copies beside an idle spare

**Found by** a model tester of the core, as a sibling of [whole-table-settles-for-two](whole-table-settles-for-two.md). With a replica down, a promotion returned at once, and the loss of the other two disks then lost it.

**Cause.** That fix excused every draft that replaces no table from waiting for a stand-in. A promotion and a rebalance list no tables either.

**Fix.** The excuse names its kinds: a rollback, and a publish of only deltas and drops.

**Test.** `Promotion.WaitsForAStandInThatIsFetchingTheShard`.
