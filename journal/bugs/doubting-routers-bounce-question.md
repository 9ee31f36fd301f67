# A question bounced between routers that were all in doubt

**Found by** a tester, which is a model.

**How it showed.** The controllers were down, one replica of each shard was left, and the round trip rose to 11 ms. With 12 routers, wholly cached lookups took up to half of their 1 s deadline.

**Cause.** A doubtful reply did not end a question while another attempt was in flight. Hedges past servers that say they are broken are free, so there nearly always was another.

**Fix.** The question stays open only for a server whose last word was not that it is broken. One whose word is old [is asked afresh](old-doubt-hides-healthy-replicas.md), so this costs nothing more.

**A wrong guess.** Waiting for every server that had not yet doubted this batch made each question visit all 12: a median of 45 ms.

**Test.** `CutOffNodeTest.AQuestionDoesNotWaitForOneThatHasDoubtedAlready`.
