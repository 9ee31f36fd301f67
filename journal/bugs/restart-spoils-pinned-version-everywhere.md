# One restart with too few open files spoilt a pinned version on every replica

**Found by** a model tester, who joined two finds. [Too few descriptors](restart-opens-every-segment.md) made all three replicas set the same copy aside, and [the sweep's mistake](compaction-drops-needed-deletes.md) then spoilt it on each, with no disk fault.

Those two accounts have the causes, the fixes and the tests. Replicas have the same files and limits, so three copies are no defence against a mistake in rewriting them.

## Files that are already spoilt

`python -m tests.upgrade.spoilt` has `cb1553f8` spoil all three replicas, and upgrades them in turn. Each fetches the version from a peer's memory, and all then restart together and serve it.
`SpoiltFilesTest.ARollingUpgradeMendsEachFromAPeerThatStillRuns` does the same in simulation. If all stop together, the version is refused for good, which `SpoiltFilesTest.KnownGap…` shows.

**Recovery from the files alone was looked for, and is not possible in general.** They hold every row of the version, and some more. The digest says how many more, and gives a 64-bit sum of them.
The only other evidence is a sibling version, which lacks those IDs. But it also lacks all that were deleted later, and the same sweep drops those deletes too.

In that run's files, neither kind of delete was left: each ID occurred once, as a row. The version had lost 5,000 deletes, and its sibling lacked 5,100 IDs.
There are about 2^705 ways to choose, so some 2^641 wrong ones have the right sum, and each would serve deleted rows and call live ones missing.
The digest can judge a candidate only if nearly nothing was deleted since. A table that meets this bug gets deletes, so that case was not built.
