# A lookup that had its rows waited for routers that were known to be cut off

**Found by** a model tester of [the fix for old doubts](old-doubt-hides-healthy-replicas.md), which caused it. While the servers had lost each other, a quiet client's lookups took 876 ms of 1 s, not 1 ms.

**Cause.** A router whose word was old got a probe and a question together. One that reaches no node holds the question, and its answer to the probe ended nothing.

**Fix.** A question is not awaited once all of its routers have just said that they are broken. The slowest such lookup now takes 7 ms.

**Test.** `BatchRunnerTest.NoSecondOpinionIsAwaitedFromARouterThatTellsAProbeThatItIsStillCutOff`.
