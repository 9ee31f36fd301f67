# Read errors and a lost etcd founded a new cluster

**Found by** a model tester of power cuts and disks. The next publish was version 1 again, with other rows.

**Cause.** Nodes that could not read their records reported as blank, and then overwrote them.

**Fix.** [A failed read is not damage](../failed-reads.md). Such a node is no witness, and joins no cluster that has published nothing.

**Test.** `NodeDiskTest.ANodeThatCannotReadItsRecordsHelpsToFoundNoClusterAndStaysAWitness`.

**Cost.** See there.
