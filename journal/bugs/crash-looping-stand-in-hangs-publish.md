# A stand-in that kept crashing held a publish

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. A delta waited over 150 s beside a sound spare.

**Cause.** Each restart reset the clock.

**Fix.** After a third restart within one repair, progress no longer counts.

**Test.** `Durability.ARepairThatKeepsKillingItsNodeHasStalled`.
