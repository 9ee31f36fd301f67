# One model's rebalance freed the seats that another's rebuild needed

Found by a model tester of the control plane. A model had been grown to two shards and rolled back to a version on one, so its next rebuild would use two. Seats
followed the retained versions and the count of the last rebalance, whichever model's that was. After another model's rebalance, `status` called the second
shard's nodes spares, and once they were stopped the rebuild failed.

**Fix.** Seats also follow each model's own shard count. Resetting that count at a rollback was rejected, since it would undo an operator's growth.

**Test.** `Seating.AModelKeepsTheSeatsThatItsNextRebuildWillUse`.
