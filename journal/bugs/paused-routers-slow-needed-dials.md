# Paused routers and a paused zone kept a new client from its nodes

**Found by** a model tester. The client got nothing for 20 s, though two replicas of each shard were well.

**Cause.** While a router has taken a dial and not greeted, a client assumes a crowd, and dials nodes slowly. And it tried every shard's first choice, all paused, before any second.

**Fix.** A router that is eight times slower to greet than the last node is taken for paused. A shard whose first choice has failed goes first.
Ignoring every slow router, as was suggested, would have ended the pacing in a real crowd, where all routers are slow.

**Test.** `ACallWhoseFirstChoiceHasFailedNeedsItsSecondBeforeOthersNeedTheirFirst`.
