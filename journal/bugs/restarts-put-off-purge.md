# Restarts put off the purge

**Found by** a model tester. After six restarts in 12 hours, some disks still had deleted rows a day later.

**Cause.** Each start drew a new delay of up to six hours.

**Fix.** The file `purge-due` keeps the time of the next purge, and moves on only when one has ended. A fixed time of day for each node would need no file, but a node that is down at that moment would miss its turn.

**Cost.** One small file. **Test.** `NodeUpkeepTest.RestartsDoNotPutOffAPurge`.
