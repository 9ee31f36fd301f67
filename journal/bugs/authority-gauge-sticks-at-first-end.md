# After one authority's end, no later one was announced

**Found by** a model tester who attacked [the new gauge](second-root-expires-unannounced.md). **Cause.** It was set only when the files changed, so it stayed at a past time.

**Fix.** It is set at each look at the files. **Test.** `SecondRootTest.OnceItHasEndedTheNextEndIsExported`.
