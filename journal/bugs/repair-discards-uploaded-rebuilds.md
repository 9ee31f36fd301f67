# A replica threw away the rebuilds that it was sent

**Found by** a model tester of unproven claims. It lacked a table of 100 rows at each commit, and held no version after eight.

**Cause.** Without the base it could not seal, and a fetch began by closing the draft.

**Fix.** It seals the replaced tables as a candidate of its own, and fetches the rest on top of that. A draft that also patches a table is still fetched whole.

**Test.** `NodeTest.ANodeThatLacksTheBaseKeepsTheTableThatItWasSentAndFetchesOnlyTheOther`.

**Cost.** None.
