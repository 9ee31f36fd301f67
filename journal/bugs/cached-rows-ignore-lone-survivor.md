# Cached rows of a shard failed while its last replica lived

**Found by** a model tester who attacked [the fix for cached snapshots](drop-misses-cached-snapshot.md). Cold IDs of the survivor were read, and hot ones got `unavailable`, by any version. `6ff5b9c` read both.

**Cause.** A wholly cached lookup asks one server. `ChooseAny` took only a healthy one, and otherwise the lane's first shard, which was dead. A survivor says that it is cut off, so it never counts as healthy.

**Fix.** Before that, it takes any node that answers. **Test.** `BatchRunnerTest.ACachedLookupFindsTheLoneSurvivorWhicheverThatIs`.
