# `drain` waited for ever on a spare that was too small

**Found by** a model tester. A publish during the drain outgrew the only spare's `memory_limit_bytes`.

**Cause.** Only silence and a sick disk made a replica count as in the drain's way.

**Fix.** So does being unfit for the seat, by the rule that would give it to another spare. `drain` ends in `unknown_outcome` and names the node. There is no cost.

**Test.** `Drain.NamesASuccessorThatHasTurnedOutTooSmall`.
