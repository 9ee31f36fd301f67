# A new cluster took up an earlier one's disk

**Found by** a model tester of the known limits. Two clusters had no name. The new one was given one of the other's disks, and served its rows.

**Cause.** That looks like a cluster which has lost etcd and all other disks, whose last survivor must be served.

**Fix.** The addresses tell them apart. With no name configured, a disk whose catalog has neither its node's address nor any seed's is a stranger, until a seed shows the same founding or the leader's etcd names it.
It gives no view, and the leader does not take its catalog. Requiring a name was rejected: a wiped node of a running unnamed cluster could no longer come back unaided.

**Test.** `RecoveryTest.ANewClusterWithNoNameLeavesADiskFromOtherAddressesAlone`.
Seen to fail in a build with the fixes taken out.

**Cost.** The lone survivor of an unnamed cluster that has moved altogether, and lost etcd, needs a name in its configuration.

**What is left.** An earlier cluster at the same addresses, with the same name or none, leaves no evidence. The same goes for a blank node whose only answering seed has such a disk: it already
requires that catalog to have it at its address, and all seeds that answer to agree. A name of its own for each cluster closes both.
`test_unseen_restores.py` shows it, and is expected to fail.

**Since closed** [by design](../founding-on-request.md). Servers and plain-text clients must name their cluster.
