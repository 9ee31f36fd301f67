# Two accepted losses took one number

**Found by** a model tester of the known limits, and shown by one of the operator's tools. Two minorities, each with an empty etcd, accepted the other's loss. Both published version 1,000,002.

**Cause.** Each skipped a constant from the same catalog.

**Fix.** A side whose etcd is empty or behind skips a random 2 to 100,001 millions. A skip by the side's first member was rejected: the sides may have found catalogs with different members, and may accept more than one loss.

**Test.** `Recovery.TwoSidesThatAcceptEachOthersLossTakeDifferentNumbers`. The simulated `NodesThatReturnAfterTheirLossWasAccepted...` now expects some multiple.
The first failed in a build with the fixes taken out.

**Cost.** Such numbers have up to 12 digits. Two sides draw the same once in 100,000 times, and both skip one million if each has an up-to-date copy of etcd.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
