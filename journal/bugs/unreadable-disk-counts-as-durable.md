# A disk that could not be read counted as durable

**Found by** a model tester of power cuts and disks. A rebuild was confirmed with one readable copy, and `status` was green.

**Cause.** Only writes were watched, and a staged table is sealed without a read.

**Fix.** Reads are watched, and the probe reads its file back. While that fails, the node reports its candidates as failed, and `safe-to-stop` does not count it.

**Test.** `NodeDiskTest.ADiskThatWritesButCannotReadIsFailing`, `NodeDiskTest.ACandidateOnADiskThatCannotReadIsNotDurable`.

**Cost.** One small read every 5 s. On a disk with no known failure it comes from the page cache, so the first failed read may be the scrub's.

**On the way.** Naming the disk was not enough: the rebuild was still confirmed.
