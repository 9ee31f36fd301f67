# The rankers' latency, and whom they waited for

2027-01-10. Code: `src/flight/wait_recorder.h`, `src/net/latency_ledger.h`, `src/cli/commands/blame.h`.

## The problem

For eight minutes a ranker's p99 was 41 ms, while `status` was healthy and no alert fired. The only latency metric was the routers', which saw 9 of 28,195 lookups.
The remedy may cost 1% of a lookup's 300 us, must not allocate or lock for a healthy one, and must not burden a server with 2,500 rankers.

## The way of a report

Each client already sends a report every 2 s to the server that it polls, which is a node if it uses no routers. The report gained a field, so there is no new call, connection or timer.
An earlier server skips that field, so nothing waits for the cluster's level. It refuses only the new question, and `sheaf slow` then warns that it is not counted.

Servers keep twelve slices of 5 s, and the command adds up all of theirs. Sending everything to the leader would have made one reply, but the command must work with the controllers down.
Metrics go by model and by phase, and not by peer: each server would have a series for every other.

## Which lookups are explained

| Option | Verdict |
|---|---|
| Those above a fixed latency | Says nothing at 11 ms when 2 ms is usual, and everything where 13 ms is. |
| Those above a multiple of the client's median | Silent when every lookup is slow, which is the worst case. |
| All, keyed by latency, and the command picks those above the p99 | When 40% wait for one node and 1% for something slower, it names the 1%. Reports are several times larger. |
| **The slowest sixteenth, and any that has used an eighth of its time; none under 2 ms** | Chosen. The bar is one word, which rises by 1/8 or falls by 1/128. Blame is by time, so a great fault outweighs a rare one. |

## Whose time it was

A client mutes all links but one, and reads the replies together when it wakes. So the order of reading says nothing, and nor does the time: a starved ranker looks like a slow network.

| Option | Verdict |
|---|---|
| How late the thread's timers fire | Already there. It sees nothing below the first hedge, which is at 12 ms with the default deadline. |
| The scheduler's count of the thread's wait | A file to read, and it misses a stopped process and a slow callback. |
| **The kernel's time of arrival, for every reply** | Chosen in the end, since [hedging needs it too](holding-back-while-it-helps.md#judging-servers-by-arrival). Each read becomes a `recvmsg`. |
| That, only for a reply that is read 2 ms after its call | Built first. A quick lookup made the same system calls as before. |

The time until the calls have all left, and that after the last reply arrived, are the ranker's. The rest goes to one peer: the one whose reply arrived last, or that was outrun by a hedge, or that never answered.
A reply says how long it was queued, which tells the server from the way to it.

A router's reply says that it waited for a shard, but not for which replica, and its header is full. One that is outrun says nothing in time, and a client and a router hedge at nearly the same moment.
I first meant to hold the blame back until the late reply came. Instead routers run the same code and report their own waits, and the command divides a router's blame by that account.
Silence beyond what the account covers stays the router's. gRPC lookups are explained in the same way.

A cause is the narrowest of a server, a shard, the routers and a zone that has half of the time, and four fifths of what the widest has.

## Wrong guesses

- On busy cores, a delayed node had 48% of the time and its shard 52%, so the shard was named. A group that is four fifths one server now gives way to it.
- Routers have no names in a reader, only addresses. The first unit test showed that no router's account would have been found.
- One ranker with a slow network looked like a slow zone, since it calls only its own zone's nodes. So a machine that has most of the waits and under a tenth of the lookups is now named itself.
  I first counted a machine's lookups only in the reports that had waits. With 2,500 healthy clients on one machine, that named it.
- A ranker may reach a router at a configured address that the router does not advertise. One drill left 11% of the blame on such an address. The command now learns their names from their greetings.

## Drills

`experiments/slow-drills/drills.py`: 4 shards x 3 replicas and 3 routers in three zones, on loopback with TLS and every defence. Three rankers, one in each zone, ask for 1,000 IDs with a deadline of 100 ms.
Each fault lasts 6 s, and each ran once. A pause is 40 ms in every 100, and a delay adds 8 ms to replies. "Own" is the rankers' stopwatch, which includes Python's work.

| Fault | Path | Own p99, ms | `sheaf slow` | Its cause | Share |
|---|---|---|---|---|---|
| A node pauses | auto | 13.1 | 12.6 | that node | 98% |
| | routers | 12.2 | 11.1 | that node | 79% |
| A node is delayed | auto | 9.4 | 9.9 | that node | 87% |
| | routers | 10.8 | 11.6 | that node | 82% |
| A shard's replicas pause | auto | 40.3 | 39.8 | that shard | 99% |
| | routers | 41.1 | 45.4 | that shard | 86% |
| A zone pauses | auto | 36.8 | 33.3 | that zone | 98% |
| | routers | 14.0 | 14.5 | **that zone's router** | 91% |
| A zone is delayed | auto | 9.6 | 9.9 | that zone | 92% |
| A router pauses | routers | 13.9 | 14.0 | that router | 95% |
| A router is delayed | routers | 10.9 | 11.7 | that router | 92% |
| All routers pause | routers | 44.7 | 48.0 | the routers | 98% |
| The rankers pause | auto | 1.1 | 0.9 | the rankers | 100% |
| The rankers share a core with eight busy loops | auto | 14.2 | 13.8 | the rankers | 98% |

In each, the count of lookups was exactly the rankers' own. Through routers, a zone's rankers called only its router, so that is all that they waited for.
A slow network at the rankers was not drilled.

On release 0.3.0, with most of eight cores idle, it named a delayed node with 73%, a delayed zone with 84%, a pausing router with 84% and starved rankers with 66%.
A pausing node, which hedges now keep to a p99 of 2.5 ms or less, led the list on all three paths with 42% to 68%. It was the cause on two, and through routers its zone was.
Three earlier turns shared those cores with much other work, so everything really waited. Six of their 18 drills named the fault, two a group around it, and ten said that the waits were spread.

## What it costs

| | Cost | Taken by |
|---|---|---|
| A lookup, with its share of the reports | 166 instructions, of 524,000 for 3,000 IDs; and two readings of the clock | Callgrind, over 2,000 lookups, of which 125 were explained |
| A reply that has the time of its arrival | 0.2 to 0.6 us more, on a read of 3.4 us | `cost.cc`, with warm caches on a busy machine, so only roughly |
| A report of 5 causes, or of 180 | 321 bytes and 0.7 us at its server; or 4,771 bytes and 17 us | The same. So 2,500 rankers take 0.1% to 2% of one core, over all servers. |
| The command's question | 13 to 112 us at each server | The same |

So where most lookups take over 2 ms and make some 20 calls, the times of arrival could cost over 1% by themselves. One profile has since put them at **0.9% of a client's CPU, and the counting at 0.06%.** It had 87,000 samples of a Python client's 19,331 lookups, each of 3,000 IDs, 12 calls and 462 us, with TLS, on overrun cores.
The 0.9% is every kernel function that only `recvmsg` or a packet's date needs, with nothing taken off for the `recv` that it replaces. All readings of the clock, for whatever end, had 0.6% more. So the reports are well within their 1%, and with the dates, which hedging needs anyway, they are at it.

With 2,500 real clients on the direct path, 80,000 of 80,000 lookups were counted, and each of six nodes had 15% to 18% of them. No lookup or report went to a router.
