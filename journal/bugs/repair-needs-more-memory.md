# A repair fetched a table that the node nearly had

**Found by** a model tester of the store. A wiped replica needed 3 shares for what its peers held in 2.07.

**Cause.** The base was the version with the nearest number.

**Fix.** The source samples every offered base, and takes the one with most rows in common. One base still serves all tables of a copy.

**Test.** `NodeTest.FetchesAVersionAsItsDifferenceFromTheMostSimilarOneNotTheNearest`.

**Cost.** None.
