# Sixty-six elections erased another history

**Found by** a model tester. A node that was left out of an unstamped restore was rightly named. After 66 restarts of the leader it had deleted its rows.

**Cause.** A catalog remembers 64 leaders, and took anything older for an ancestor.

**Fix.** A catalog that published a number which this history skipped is no ancestor. Taking nothing that is forgotten for one was rejected: a node that is away for 64 elections would need an administrator. The catalog remembers the skips of 64 cold starts that published.

**Test.** `LeftOutSpare.StaysAnotherHistoryHoweverManyElectionsFollow`.
