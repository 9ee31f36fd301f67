# During an upgrade, a sound repair made the leader park a copy every 30 s

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. Three spares had one after 100 s.

**Cause.** The same as in [old-stand-in-never-finishes](old-stand-in-never-finishes.md).

**Fix.** As there.

**Test.** `Durability.AStandInThatCountsNoProgressIsLeftToFinishAndNoOtherIsAsked`.
