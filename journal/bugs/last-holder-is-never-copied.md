# A shard's last copy, on a stand-in, was never replicated

Found by a model tester of partitions. A spare parked a copy, and then the other two replicas died. The version stayed at one copy beside three idle
spares, and publishing stopped. [dead-shard-keeps-its-seats](dead-shard-keeps-its-seats.md) has the cause, the fix and the test.
