# A silent shard was reported as overload

**Found by** a model tester of the clients. At 100 partial lookups a second, a third were refused on an idle cluster. The cause, the fix and the tests are those of
[the large partial lookup](partial-large-lookup.md).

**The rest.** 22 to 25 of 600 lookups were still refused, all in the first deadline of the silence, and 34 to 99 on a busy machine, where the outside check then failed.
It takes 250 ms to believe a silence. Meanwhile the lookups that wait for it fill the limit on bytes in flight, which is there to bound load, though they are no load.

| Option | Outcome |
|---|---|
| Refuse a queued lookup after three quarters of its time, not a third | Tried: 1 to 3 refusals. But at twice the capacity, most of the capacity was no longer on time. |
| Stop counting such lookups | Rejected: they hold the other shards' replies, so memory would have no bound. |
| Count them against a second limit | Chosen. |

**Fix.** A batch *steps aside* once each of its open calls has no connected replica, or only replicas that are late and have said nothing at all since. A busy node keeps answering something, so overload is judged as before.
A routed call counts as such while the client itself finds some shard silent. The batch then holds part of 128 MiB, or of a sixteenth of a router's memory, in place of its room in the queue's limit. When that is full, the older rules apply.
The check now gets 600 partial answers of 600, and the simulation's targets for overload hold.

**Cost.** Up to that much more memory beside a silent shard. If all nodes stall together, they find that much more work when they wake.

**Left.** A client that calls only routers cannot tell their wait from their slowness while they answer its other lookups. `KnownGapItKeepsItsRoomAtARouter…` pins that. The expected failure on real processes now passes on that path too, and went, since it depends on timing.

**Tests.** In `BatchRunnerTest`: `ALookupThatAwaitsOnlyASilentShardLeavesItsRoomToOthers` and the three after it.
