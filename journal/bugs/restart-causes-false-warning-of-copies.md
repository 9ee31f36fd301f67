# A publisher was warned of two copies when there were three

**Found by** a model tester's [record](../recording-real-disks.md).

**Cause.** The warning was worked out from the nodes' last reports when the publisher was told. A holder that had restarted since the publish had yet to load its copy.

**Fix.** A leader that has seen all the copies at the publish gives no warning. A later leader still goes by the reports, since a needless warning is the safer mistake. **Cost.** None.

**Test.** `Durability.AHolderThatRestartsBeforeThePublisherHearsCausesNoWarning`.
