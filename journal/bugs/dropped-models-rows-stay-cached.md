# A client kept a dropped model's cached rows in memory

**Found by** a model tester, by reading. It never served them, and they were at most the cache's 32 MiB. But the promise is that no cached row outlives its version.

**Cause.** The cache followed the newest version, and a view with none was ignored.

**Fix.** Such a view frees the cache. If a restore brings the version back, it is filled again.

**Test.** `CacheKeeper.ADroppedModelsRowsAreFreedAndComeBackOnlyWithIt`.
