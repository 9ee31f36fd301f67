# A publish of one whole table settled for two copies beside an idle spare

**Found by** a model tester of the operator's tools. With a replica down, the spare needed some seconds for the model's other table. The
publish was confirmed at once, and the loss of two disks then lost it.

**Cause.** A holder that was fetching the base counted as the third copy for any draft, though the manual excuses only deltas and rollbacks.

**Fix.** Only those are excused. Any other publish waits for that holder, up to the usual limit for parking.

**Left.** With nowhere to park, a publish still settles for two copies. That is what promise 3 asks, and waiting for a third would let one
dead replica stop all publishing. So do a delta, a drop and a rollback while the stand-in is still fetching their base: waiting would hold each of them, an urgent rollback too, for the whole limit, and a repair that
is longer would end in two copies anyway. `test_a_version_outlasts_two_disks_although_the_third_replica_was_away` is expected to fail. Deltas and drops [have since come to wait](../whole-copies.md).

**Test.** `Publication.APublishOfAWholeTableWaitsForAStandInThatIsFetchingTheOthers`.

**Cost.** During a long repair, such a publish takes up to 30 s more.
