# A witness whose disk hung still counted

**Found by** a model tester. `safe-to-stop` cleared two of five witnesses beside it, and the leader lost its proof.

**Cause.** Only a write that returned could mark a witness as failing.

**Fix.** So does one that has been under way for 30 s. The witness is then replaced.

**Test.** `NodeLeaseTest.AWitnessWhoseWriteHangsSaysThatItIsFailing`.
