# A namesake stood in for a lost file

**Found by** a model tester. A sealed save lost `user/rank3/model.pt`, and was published without those rows, because the dense weights were in `model.pt`.

**Cause.** Leading steps were dropped from a listed name until some file had the rest. That file was not read, so it was neither hashed nor missed.

**Fix.** A seal's names are exact. In any other list, an unread namesake counts only if it has the listed bytes. See [exact seals](../exact-seals.md).

**Test.** `SealTest.NoUnreadNamesakeStandsInForALostFileInAnyList`.

**Cost.** With a plain list that was made a folder further up, unread files are hashed too.
