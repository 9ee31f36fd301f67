# Lookups failed when all of a shard's replicas were drained

**Found by** a model tester of the operator's tools.

**Cause.** A call keeps the candidates that it began with. When they had all let their copies go, it asked them again until it gave up, though the reader by then had the new holders.

**Fix.** A batch whose shard refuses, or is out of reach, starts again if its version's holders have changed.

**Test.** `MovedShardTest.ALookupFollowsItToNewHolders`. **Cost.** Its other calls are made again.
