# A rolling restart lost a draft with a sparse part

**Found by** a model tester. A finished part had no rows for one shard. After a roll that waited for `/ready`, the commit found no replica that could seal it.

**Cause.** Nodes listed only the uploads whose first rows they had, so nobody handed on one that was only a tally.

**Fix.** A finished upload with an empty tally is listed too, at no cost. **Test.** `NodeReadyTest.ARollHandsOnAPartThatHasNoRowsForTheShard`.
