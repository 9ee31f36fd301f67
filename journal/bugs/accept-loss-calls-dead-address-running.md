# `--accept-loss` said that a dead node's address was running

**Found by** a model tester. [Our own fix](nodes-accepted-as-lost-vouch.md) caused it, and no release had it. Naming a dead node and also its address was refused.

**Cause.** The check replaces each address that answers by its server's name, and looked for what was left among the arguments. A silent address is left as it is.

**Fix.** Only names that answered count. It costs nothing.

**Test.** `Reach.TheLossOfANodeThatOnlyTheLeaderDoesNotHearIsRefused`.
