# Waiting for a silent shard used up the room of the others

**Found by** model testers of the read path and of the clients. With one shard of four silent, a large partial lookup delivered 27% to 52% of its rows, not 75%.

**Cause.** A call to a connected, silent shard waited until its deadline, however long the shard had been silent. Meanwhile it held its part of the batch's 8 MiB, and its lookup held its part of the
queue's limit. So later calls never left, [partial lookups were told `overloaded`](silent-shard-overloaded.md), and [one scan blocked a router](silent-shard-blocks-router.md).

**Options.**

| Option | Outcome |
|---|---|
| Stop counting the bytes of lookups that await silent shards | Rejected: they still hold the other shards' replies, so memory would have no bound. |
| A window for each shard | Rejected: every routed call needs the silent shard. |
| Cancel a connection's lookups when it closes | Not built: it does nothing about a scan that lives. |
| Give up on a shard that has long been silent | Chosen. |

**Fix.** A call may *give way*. It then ends once all its candidates have been silent or unreachable for as long as it would wait for a connection: half of its time, between 250 ms and 1.5 s. That may
have been before it began. Calls of partial lookups always give way. Others do only while lookups are kept waiting in the queue, so a patient lookup still outlasts an outage if it harms nobody.

**Tests.** In `BatchRunnerTest`: `ALargePartialLookupGetsAllTheRowsOfTheOtherShards`, `APartialLookupDoesNotWaitForAShardThatHasLongBeenSilent` and
`APatientLookupOfASilentShardGivesWayOnlyToOthersThatWait`.

**Cost.** A partial lookup no longer waits its whole deadline for a shard that might come back. A scan that fills the queue fails with `unavailable` after 1.5 s of a shard's silence, as it does for a dead shard.
