# A restart multiplied a node's memory

**Found by** a model tester of the store. With one pinned and four held versions, 2.0 shares became 4.6.

**Cause.** Each branch was built on the pinned version, and so loaded again all that the branches share.

**Fix.** The loader builds the point where chains part, and each branch on that. The same node now restarts with 1.9 shares.

**Test.** `Footprint.ARestartLoadsWhatBranchesShareOnceThoughTheyParted`.

**Cost.** None.
