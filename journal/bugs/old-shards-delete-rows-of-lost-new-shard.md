# The last whole version was retired after a new shard was lost

**Found by** a model tester. A rebalance added a shard in one zone, and that zone was lost within `retire_after_s`. The old replicas had every row, and deleted 502 of 1,000.

**Cause.** Retention went by time alone, and a node's gate asked only for the shard with the same number.

**Fix.** A version retires only while a later one of its model has a live copy of every shard. So at most one more whole version stays. One that every holder of some shard says it lacks may go, and silence is no such evidence.
Retiring nothing at all was rejected: after a total loss of a shard, useless versions would take the room of the rebuild that cures it. So a version that cannot be read also goes once a draft has been refused for room.

**Test.** `LostNewShard.*`.

**Cost.** An old version keeps its memory through an outage. A full catalog may still retire it for a rollback or a drop.
