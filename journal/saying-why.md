# Saying why a lookup failed or was slow

## The problem

A running client whose routers failed TLS was told only "none can be reached", and at a 12 ms deadline up to 30% of routed
lookups of a dead or silent shard ended as a timeout that named nothing. Reading the code gave three causes:

1. A call knew only of failures that happened while it was in flight. A peer that was lost earlier left no cause.
2. A client that is refused by one router tries the next, so the deadline usually finds it waiting, and the refusal was dropped.
3. A router gives up an eighth of the deadline early. At 12 ms that is 1.5 ms, so its reason often comes too late.

## The design

The cause is kept with the peer, not the call: each link's last failure, and each peer's last refusal or late reply. A failed
lookup reads them for the peers that it asked or could not ask. A reason that misses one deadline explains the next lookup, for
2 s, and is marked as earlier. A late reply also carries the server's own times, so the rest is the network's. That is
the only evidence that tells a slow network from a queue when every reply is late.

| Option | Why not (none was built) |
|---|---|
| Routers give up earlier | It turns answers that would have been in time into errors. |
| Take one router's `unavailable` as final | That router may be the one that is cut off. |
| A trace in every answer | Every lookup would pay, and each language would need a type for it. |
| A time for each call's reply | The last reply decides the latency, so one record for the batch is enough. |

A sound lookup gains no allocation, lock or clock read. Its latency uses the time that the runner already has, and how late the
thread ran comes from the batch's review timer. A client's counts lie in one cache line, and replace four of the process's
counters, which nothing in a client could read. The effect on a lookup's CPU was not measured.

## The result

Two shards and three routers on one machine, 50 IDs and 12 ms, for 3 s after the fault:

| All replicas of one shard | Failures on the three paths | That named the shard |
|---|---|---|
| Paused | 234 | 234 |
| Killed, later in the same run | 243 | 243 |

That run also showed that 161 of the 162 routed lookups of the dead shard had the code `deadline_exceeded`, since a third router was
still awaited. They now have `unavailable` if the last refusal did.

## Limits

- The first timeout after a fault can name only the routers, if none has given its reason yet.
- A peer's remark may be about another of the client's calls.
- A router's reply gives the slow shard's number. The node's name is in the router's own log.
- The time between a reply's arrival and its reading counts as the network's, unless a review was missed.
