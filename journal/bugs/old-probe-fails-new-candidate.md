# A mended disk failed a publish

**Found by** the simulation, in seed 5000893. With two replicas, a rebuild failed with a sync error 0.6 s after the disk was mended.

**Cause.** [Our own fix](unreadable-disk-counts-as-durable.md) has a node report its candidates as failed while its last probe of the disk has failed. That probe can be 1.5 s older than a candidate that was sealed and synced.
The first guess, a draft that remembered an earlier error, was wrong.

**Fix.** Only a probe that began after the seal fails a candidate. Until one has ended, the candidate is reported as under way, so it still counts as no copy. Such a probe starts at the next tick.

**Cost.** Beside a disk that writes but cannot read, a publish learns of the failure up to half a second and one heartbeat later.

**Tests.** `NodeDiskTest.AProbeThatFailedBeforeACandidateWasSealedDoesNotFailIt`, and the seed in `Simulation.SeedsThatOnceFailedPass`.
