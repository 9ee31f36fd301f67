# A link that slowed and failed during a drain left stale answers unmarked

**Found by** a second model tester. It found this apart from [the same bug](former-witnesses-vouch-for-ever.md), with a delay of 600 ms in place of a slow etcd. All 11 answers were unmarked, in four runs of four.

**Cause.** The slow link widened the moment between storing a save and hearing that it is in force.

**Fix.** The same. It goes by the record, so it does not matter what began the change or when the link fails.

**Test.** The same, and `LeaseChecker` in every simulated run.
