# Running readers did not follow a restore onto new machines

**Found by** a model tester. Only the controllers kept their addresses. New clients were served, and running ones said for 60 s that the cluster was gone.

**Cause.** The leader's hello had no ancestors, so it looked unrelated.

**Fix.** It has them.

**Test.** `Restore.ItsLeaderNamesItsAncestors`.
