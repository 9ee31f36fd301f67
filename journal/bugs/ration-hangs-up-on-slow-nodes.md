# A client at its ration hung up on nodes that were only far away

**Found by** a model tester of [the fix for a spent ration](spent-ration-stops-failover.md), which caused it. With a round trip of 400 ms and no node down, 107 of 115 lookups failed. No release had it.

**Cause.** A link counted as silent 250 ms after it was last heard, even if it had only just been called, or was in a handshake. An idle one went at once. Each eviction made a call need another dial.

**Fix.** Silence counts from when the link began to owe something. A link goes only after five recent round trips, and at least 250 ms, or a second if nobody else has been heard meanwhile.
With four round trips and a shorter memory, 22 of 284 still failed. Now none of 320 does, and none while a replica of each shard is paused.

**Cost.** On a slow network, or just after a paused node has woken, such a client takes up to 2 s to fail over.

**Test.** `UnderARationANodeThatHasJustBeenCalledKeepsItsPlaceHoweverLongItWasIdle`. The round trips have none in CI.
