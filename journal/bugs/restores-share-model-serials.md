# A reader took another history's model for its own

**Found by** a model tester, as a lead. A snapshot was restored and the model `m` made. While a reader of it was paused, the snapshot was restored again and another `m` made. The reader woke and got the new model's rows, on both paths, instead of `not_found`.
A reader of another name was never misled, though that was the first guess.

**Cause.** Only its serial tells a model from an earlier one of its name. That was the serial of its first draft, a counter that the restore had taken back.

**Fix.** It is 32 random bits of the draft's identity, stepped past any that a model has. Existing models keep theirs. A random skip of the counter at each restore would miss a restore that nobody declares.

**Test.** `Models.TwoHistoriesOfOneCatalogGiveANameDifferentSerials`. **Cost.** Two models of one name have the same serial once in 2^32, also in one history.
