# A model in use was dropped after a restart

**Found by** a model tester of the known limits. `drop-model` needed no `--force` for a model that had been read seconds before its servers restarted.

**Cause.** The guard asked only whether a live server remembered a read.

**Fix.** Every router, and every holder of the model, must be up, and have run for a minute or since the model was made. Servers report their uptime.

**Test.** `ModelsTest.ADropNeedsTheWordOfEveryServerThatMayHaveServedTheModel`.
Seen to fail in a build with the fixes taken out.

The uptime was at first compared as it had been reported, up to a second earlier. So a model that was made just after a router started needed `--force`, and a scenario failed by chance.
`ARouterThatStartedJustBeforeTheModelWasMadeHasWatchedItAll` shows that.

**Cost.** While such a server is down, and for a minute after, a drop needs `--force`.
