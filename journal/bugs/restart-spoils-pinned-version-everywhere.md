# One restart with too few open files spoilt a pinned version on every replica

**Found by** a model tester, who joined two finds. [Too few descriptors](restart-opens-every-segment.md) made all three replicas set the same copy aside, and [the sweep's mistake](compaction-drops-needed-deletes.md) then spoilt it on each, with no disk fault.

Those two accounts have the causes, the fixes and the tests. Replicas have the same files and limits, so three copies are no defence against a mistake in rewriting them.
