# A question to a cut-off router made its lookup start again until the deadline

**Found by** a model tester who attacked [the fix that caused it](cached-rows-ignore-lone-survivor.md), with replies that came a few milliseconds late.

**Cause.** That fix also asked a router that says it is cut off. But a batch that waits for a router starts again at its next review if no router is usable. The fix's test answered before any review.

**Fix.** That line is gone. It was never needed, since the routers are the last resorts of a question to a shard.

**Test.** `BatchRunnerTest.ACachedLookupFindsTheLoneSurvivorWhicheverThatIs` now answers late.
