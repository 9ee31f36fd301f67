# Version 1 was given twice

**Found by** a model tester. A local cluster's disks from before its first publish were put back with no stamp.

**Cause.** A cold start made no jump while the next number was 1.

**Fix.** It does if [etcd is lost too](delta-lands-on-restored-rows.md), unless the founding never came into force: an interrupted `cluster up` must still start at 1.

**Test.** `ColdStartBeforeAnyVersion.MovesEvenThatOneIfEtcdIsLostToo`.

[The decision](../histories-that-look-alike.md) has the options, and what is left.
