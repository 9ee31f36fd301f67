# Nobody led after one record was lost from etcd

**Found by** a model tester. With all records lost, the cluster healed by itself.

**Cause.** A controller that could not read the catalog stayed out of the election.

**Fix.** A damaged catalog counts as an erased one, with a warning in the log. Its records are not kept aside, since proof finds all that they held on the witnesses.

**Test.** `CatalogStore.ALeaderThenGoesOnAsIfEtcdWereErased`.
