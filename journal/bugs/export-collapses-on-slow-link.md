# An export flooded a slow link with its own retries

**Found by** a model tester of the operator's tools. At 20 Mbit/s, an export of 52 MB from eight shards failed after 37 s, having caused 93 MB of traffic.

**Cause.** Eight replies of 2 MiB had 2 s to arrive. Each that was late was asked of the next replica, while the first still filled the link.

| Option | Outcome |
|---|---|
| Never time out while bytes arrive | Rejected. One replica with a bad link would set the pace, though its peers are well. |
| Double the timeout at each round | Rejected. Each round that fails adds 48 MiB to the queue. |
| Wait while bytes arrive, once all of some shard's holders have failed | Chosen. |

**Cost.** One round is still wasted: that export takes 46 s and 115 MB, where 21 s would do. At first it also [stayed on a slow replica](export-sticks-to-slow-replica.md).

**Tests.** `TableScanTest.OnceEveryHolderHasBeenLateItWaitsWhileBytesArrive`. `ASilentHolderIsGivenUp` guards against an endless wait, and passes without the fix.
