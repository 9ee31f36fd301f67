# A snapshot passed over replicas that had long since recovered

**Found by** a model tester of [second opinions for snapshots](drop-gets-no-second-opinion.md). 12 s after an outage, one replica missed a discard, and up to 4 of 30 quiet clients got its rows once.

**Cause.** A snapshot asked only healthy servers, by their last word however old. [Other lookups once did the same](old-doubt-hides-healthy-replicas.md).

**Fix.** That word lasts 250 ms for snapshots too.

**Test.** `CutOffNodeTest.ASnapshotAlsoAsksOneThatSaidSoOnlyEarlier`.
