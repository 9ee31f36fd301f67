# During an upgrade, a slow stand-in never finished

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. Under new controllers, an old node that needed 40 s was unlisted after 30 and started again from nothing. Two lost disks then lost deltas.

**Cause.** A node that counts no progress looked stalled. The fake nodes all counted, so no test showed it.

**Fix.** While such a node says that it is at work, it stays a holder, and one publish waits 30 s for it. No other is asked if it says that it is fetching the base.
At first that held for any work, so a node that was loading its disk kept a free spare from being asked: `Durability.AStandInThatKeepsLoadingItsDiskKeepsNoOtherFromBeingAsked`.

**Test.** `Durability.AStandInThatCountsNoProgressIsLeftToFinishAndNoOtherIsAsked`.
