# A stand-in that kept crashing held a publish

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. A delta waited over 150 s beside a sound spare.

**Cause.** Each restart reset the clock.

**Fix.** A third restart within one repair is a stall. At first it only started the clock, and the delta still took 81 s.

**Test.** `Durability.ARepairThatKeepsKillingItsNodeHasStalled`.
