# A node whose history was discarded said that it was cut off at each publish

**Found by** a model, by reading [an earlier fix](hung-disk-vouches-without-leader.md), which caused it. It showed only in the simulator: a real leader usually goes on above a discarded history's numbers.

**Cause.** The node remembered the newest version that it had known without a leader. That number outlived its history, so each lower one seemed withheld until it was stored.

**Fix.** The number falls with the catalog's.

**Test.** `NodeDiskTest.TheNumbersOfADiscardedHistoryDoNotMakeANodeSayThatItIsCutOff`.
