# An unrelated cluster's snapshot prevailed in a restore

**Found by** a model tester. One of three snapshots was from an earlier installation under the same name, which had seen more elections.

**Cause.** The stamp gave all three one founding, and their ballots were then compared as if they had one history.

**Fix.** Neither the leader nor a node compares catalogs of different origins. The leader takes the origin of most stamped disks, and names the other node. Clocks were rejected as the judge, since restores set them back.

**Test.** `Restore.AnUnrelatedClustersSnapshotIsRefusedThoughItComesFirst`. It caught the first attempt, which refused the node and then awaited it as a witness that might know better.
