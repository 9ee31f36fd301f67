# A partial lookup got withdrawn rows when a limit refused its call to the healthy shard

**Found by** a model tester. The last replica of one shard had missed a rollback, and the caller was over its limit at the other shard. Up to 4 of 40 partial lookups got the withdrawn rows.

**Cause.** A shard with an unanswered call counted as asked, so no question for a second opinion went to it. A refusal for a limit says nothing about the version.

**Fix.** A doubted lookup does not count a shard that shed its call as asked. Servers [answer questions under any limit but 0](limit-starves-survivors-reader.md).
Failing every such lookup instead would have starved a limited caller among survivors.

**Cost.** One more call. If that is shed too, the lookup fails with `overloaded` where it got a part.

**A sibling.** A shard that still owed the batch a reply was asked no question either, and a lookup that did not need its rows did not wait for it. It now waits as it would for a question, unless that shard is silent.
Sending the question anyway was rejected, since an overloaded node could shed it, and so fail a lookup that has its rows.

**Tests.** `BatchRunnerTest.AShardThatShedItsCallIsStillAskedForASecondOpinion` and `ALookupAwaitsTheOpinionOfAShardThatItsBatchCalls`.
