# A sweep dropped deletes that another copy needed

**Found by** a model tester. Two reads failed as a replica started. Three deltas later its files no longer held a version that it went on serving from memory, and the next restart lost that copy.

**Cause.** A sweep ran while one copy was set aside, and rewrote the base A as A', without the rows that a layer of deletes S hid. The copy returned on A, so S lay on two bases.
The next sweep saw that S hid nothing in A', and dropped it from both chains. Nothing compared a sweep's result with a digest.

**Fix.** A delete is called idle only if its layer has one base. And [every new chain is read back](../checking-a-sweep.md) before the old files go.

**Files that are already spoilt.** A load compares every chain with its digest, so the first start of this release sets the copy aside, and the node is unready until it has fetched it from a peer's memory.
We let `cb1553f8` spoil all three replicas, and upgraded them in turn, waiting for `/ready`. Each logged the damage and fetched the version, and all three then restarted together and served it.
If all the replicas are spoilt and stop together, the deletes are on no disk, and the version is lost. So upgrade one node at a time.

**Tests.** `SweepTest.KeepsDeletesThatOnlyACopyWhichWasSetAsideNeeds`. The store's random history now sweeps beside copies that are set aside, and loads a copy of the disk after every step.

**Wrong guesses.** The test first forced both sweeps with a purge, and passed on the old code: a purge also rewrites A without the hidden rows, which makes the mistake harmless.
The first form of the history's step purged too, and passed 1,000 seeds on the old code. Only the scripted test is known to catch this bug.
