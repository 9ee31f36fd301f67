# A model in use was dropped after a restart

**Found by** a model tester of the known limits. `drop-model` needed no `--force` for a model that had been read seconds before its servers restarted.

**Cause.** The guard asked only whether a live server remembered a read.

**Fix.** Every router, and every holder of the model, must be up, and have run for a minute or since the model was made. Servers report their uptime.

**Test.** `ModelsTest.ADropNeedsTheWordOfEveryServerThatMayHaveServedTheModel`.
Seen to fail in a build with the fixes taken out.

**Cost.** While such a server is down, and for a minute after, a drop needs `--force`.
