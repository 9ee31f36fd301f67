# Slow first connections were taken for a dead shard

**Found by** an hour of the fault checker, on 32 cores with a load of 200 to 300. Of 730,741 owed lookups with 3 s deadlines, 13 came back
in part after 0.04 to 1.3 s, and 4 that allowed no part failed with `unavailable` after 1.5 to 1.6 s. No row was wrong. An hour under less load had none.

**The record.** Each time, the client was making its first connections to the shard nodes. Fifteen were of a direct client that had connected
under 2 s before. Two were of an `auto` client that had just been cut off from the routers. The errors say of every replica of some shard that
"it is silent, with no answer to a new connection". A part names no shard, so for parts the table goes by the errors of the lookups around them.

| At | Parts | Errors | Shards with no connection yet |
|---|---|---|---|
| 06:12:10, `auto` | 2 | | 0 |
| 06:12:12 | 1 | | 0 |
| 06:13:46 | 1 | | 0, 1, 9 |
| 06:13:57 | 1 | | 3, 4, 6, 7 |
| 06:17:37 | 1 | 1 | 2, 4, 5 |
| 06:18:01 | 1 | | 0, 3, 4 |
| 06:18:13 | | 2 | 0 |
| 06:18:32 | 3 | | 0, 3 |
| 06:18:55 | 1 | | 0 |
| 06:30:00 | 2 | 1 | 1, 4 |

The same reader had a whole answer within 0.7 s of each.

**The cause** is twofold.

1. A call with no connected candidate gave up after half of its time, or 1.5 s. That is meant for servers that are down, but it also ended calls whose
   handshakes were only slow, though the manual says that a lookup that allows no part waits for a silent shard until its deadline.
2. A call that gives way, as one that allows a part does, ended once all replicas had been silent for that long. Their silence counted from the dial, which may be before the call.

**The fix** is one rule for both. While a candidate's first dial is under way, a call waits until its deadline, unless that holds something up.
Then the dial counts as silence, as before. There are three such cases: the call is a router's, other lookups are queued, or it belongs to a large partial lookup that has calls yet to send.

| Option | Outcome |
|---|---|
| Only calls that do not give way wait, in routers too | Built first. It left the second cause, and [defeated gRPC's retries](first-dial-defeats-grpc-retry.md). |
| Count silence from the call's start | Rejected: a connection whose first two packets are lost takes 3 s, which is over the 1.5 s. |
| Always wait | Rejected: a reader cannot tell a slow handshake from a paused node, and waiting for one [uses up the others' room](partial-large-lookup.md). |
| Wait unless it holds something up | Chosen. |

**Tests.** `NewCallerTest` and `SlowFirstDialTest`. On real processes, one shard was paused from before its first dial until 2.6 s into a 3 s lookup with `allow_partial`.
A direct client got a part after 1.3 s, and an `auto` client with paused routers after 1.7 s. Both now get all rows after 2.6 s.

**Its cost.** For the 5.25 s that a first dial may take, a client's lookups of a shard that is really silent fail, or come back in part, at their deadline, and not halfway or at once.
So does a lookup that every other server refuses, while one is silent to its first dial.

**A second fix** took two of the three cases.

- A lookup that waits for a first dial [steps aside](silent-shard-overloaded.md), so it keeps no other in the queue, and need not give way until that room is full too.
- A router still refuses early, which [gRPC's retries need](first-dial-defeats-grpc-retry.md), but says that it is dialling. Its client then goes on asking until the deadline.
  With a new router and a shard that was paused for 2.3 s, a lookup with 3 s failed after 2.1 s before, and now succeeds.

**What is left.** A router's partial answer, and a large partial lookup, still take such a shard for silent. Waiting would cost them the other shards' rows if it really is. `KnownGapARoutersPartialLookupLacksRows…` pins it.

**Wrong guesses.** The wait between dials and the rarer probes of a refusing server were suspected. Neither applies before a first connection.
