# A small model's delta waited for a large model's repair

**Found by** a model tester of [the wait for a third copy](../whole-copies.md), which caused it. It took 94 s beside a free spare.

**Cause.** The leader assumed that a stand-in would need as long as the replica.

**Fix.** It asks one if the replica also lacks a model of over twice the size.

**Test.** `Durability.ASmallModelParksItsCopyRatherThanWaitForALargeOnesRepair`.

The node also let one model's first fetch keep every model's copies of that shard number waiting. They now run side by side: `NodeRepairTest.ASmallModelDoesNotWaitForTheTransferOfALargeOne`.
