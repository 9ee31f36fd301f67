# A failed recover had accepted the loss

**Found by** a model tester of unproven claims. `recover --accept-loss A B --next-version 1000` failed, because its own first step had raised the number past 1000.

**Cause.** The leader acted on each flag before it checked the next. An unknown history left earlier discards in place too.

**Fix.** `CheckRecovery` runs before any step. Beside a loss, the higher of the two numbers holds.

**Test.** `Recovery.ARefusedArgumentAcceptsNoLossAndALowNextVersionIsNoError`.
Seen to fail in a build with the fixes taken out.

**Cost.** None.
