# Empty disks at the witnesses' addresses gave a lease

**Found by** a model tester. One replica missed a publish, and the other two lost their disks. Alone together, the three served the old version unmarked.

**Cause.** "All witnesses have answered" stood in for a majority, whatever disks they answered from. That rule was made for readiness, and leases had come to share it.

**Fix.** A lease always needs most of the witnesses' own disks. That all have answered only excuses their having restarted.

**Test.** `NodeLeaseTest.EmptyDisksAtTheWitnessesAddressesGiveNoLease`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
