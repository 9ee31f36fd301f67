# A witness's copy that started just after a second cut split the majority

**Found by** a model tester, also in 0.1.0. [An earlier fix](snapshot-of-cut-off-witness-splits-majority.md) missed it. Two of three witnesses were cut off in turn, and the first was started elsewhere from a snapshot within 2 s of the second cut.
A publish returned, and the two originals gave the older version unmarked for as long as the cut lasted.

**Cause.** The leader still counted the second witness as live, so it vouched for the copy. That ended the copy's catching up, and its own vote then recorded its move.

**Fix.** A node that has moved is catching up until a saved catalog lists it there, so an election meanwhile is a cold start. And until then, a save needs a majority without it.
Either half alone would leave a way in: through an election, or through the save that lists it.

**Cost.** A witness that moves just as another dies now stops publishing, as it already did 2 s later. A node of 0.1.0 still ends its catching up at once.

It caused [a loop of elections](moved-witnesses-storm-of-elections.md).

**Tests.** `CopyOfAWitnessTest.NorBesideOneThatHasOnlyJustFallenSilent`, with and without an election, and `NodeLeaseTest.AWitnessThatHasMovedIsCatchingUpUntilASaveListsItThere`.
