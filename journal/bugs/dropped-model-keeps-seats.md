# A dropped model's shards kept their seats

Found by a model tester of moves. The shard count for new models follows the last rebalance, and seats were kept for it. After the widest model was
dropped, its nodes stayed seated and empty, and `drain` was refused for want of a spare.

**Fix.** Once anything is published, seats follow only the models that exist, and the count for new models falls with them.

**Test.** `Seating.SeatsThatOnlyADroppedModelUsedAreFreed`.
