# Nodes that moved failed an open part

**Found by** a model tester. After a rolling restart onto new addresses, a part that had sent nothing failed in 30 s.

**Cause.** A writer kept the addresses that it had opened with.

**Fix.** After a failed call it asks the leader again, at most once a second.

**Test.** `test_an_open_part_follows_nodes_that_move`.
