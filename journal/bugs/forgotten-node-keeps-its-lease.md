# A publish did not wait for a node that had just been forgotten

**Found by** a model tester. A script drained and forgot a replica that was cut off, and published, all within its lease.

**Cause.** `forget` needed one second of silence, and publishes wait only for members.

**Fix.** `forget` outwaits the leases of the node or router, those from peers too. A node that its catalog does not list takes none. Keeping the lease in the leader's memory was rejected, since an election would lose it.

**Test.** `LeaseTermsTest.ANodeIsNotForgottenWhileItHasALease`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
