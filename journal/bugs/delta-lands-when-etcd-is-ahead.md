# A delta landed on restored rows if etcd's snapshot was the later one

**Found by** a model tester who attacked [the argument that nothing more could be done](../histories-that-look-alike.md). etcd's snapshot was one save after the nodes'.

**Cause.** [The first fix](delta-lands-on-restored-rows.md) asked only whether etcd was behind. But a save reaches most witnesses before etcd, so being ahead shows a restore just as well.

**Fix.** Either counts.

**Test.** `ColdStart.SoItDoesIfEtcdHasASaveThatMostWitnessesLack`.
