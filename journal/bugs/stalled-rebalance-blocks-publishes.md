# One cut link stalled a rebalance, and the model's publishes behind it

**Found by** a model tester of partitions and pauses. A shard's first holder could not reach another shard's nodes, and tried for the
rebalance's whole hour.

**Cause.** The leader kept a sender for as long as it held the rows, and never heard of its failures.

**Fix.** A sender reports its third failure at a part. The leader gives the part to the next holder, and ends the rebalance with the error
10 s after the last has failed.

**Test.** `Publication.ARebalancePassesOverSendersThatFailAndEndsIfAllDo`.

**Cost.** A field in the heartbeat. An outage of a whole target shard can end a rebalance that used to wait.
