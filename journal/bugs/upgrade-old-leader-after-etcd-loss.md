# An older controller led for ever after etcd was lost during an upgrade

**Found by** a model tester of the operator's tools. The nodes and one controller were upgraded, and that controller had led. etcd was lost, and an older controller won the election. It could not read the nodes'
catalog, and kept its lease, so nothing was published and nothing said why.

**Cause.** The only fence against older controllers was in etcd.

**Fix.** A leader writes its level beside its lease. A controller that has saved a catalog deposes one that wrote none.

**Rejected.** Letting every upgraded controller do so. Starting one would then end the chance to go back, which today lasts until it leads.

**What is left.** If the upgraded controllers have all restarted too, none remembers. Stopping the older ones ends it. `KnownGapAnOlderControllerLeadsIfEtcdIsLostAndTheUpgradedOneRestarts` pins it, with the keys that an older program writes.

**Test.** `CatalogStore.AControllerThatHasLedDeposesOnlyALeaderOfAnOlderRelease`.

**Without the fix** `AControllerThatHasLed…` fails. If the controller never says that it has led, that passes, and `Leadership.OnceItHasSavedACatalogItDeposesAnOlderLeaderOfAnErasedEtcd` fails.

**Since.** Nodes [refuse such a controller](../level-four.md#what-failed), so it makes way, and nobody deposes it.
