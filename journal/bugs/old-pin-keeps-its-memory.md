# The memory of an old pin never came back

**Found by** a model tester. After a version that had been pinned for a day retired, a node kept 2.24 times one version's memory through any number of rebuilds.

**Cause.** An arena gave memory back only when it was over 60% free and there was room for a second copy. At half free, rebuilds moved into it, so it never lost its last version.

**Fix.** [An arena empties its sparse blocks](../arenas-give-blocks-back.md). The node now comes back to 1.14 times. **Test.** `Footprint.TheSlotsOfAnOldPinGoBackOnceItIsDropped`.
