# Upkeep below lookups

2027-01-10. Code: `src/net/handshake.h`, `src/shard/census.h`, `src/shard/gossip.h`. Arrivals, a lost leader and a lost zone now cost few lookups. **Restarts on shared cores still cost many.**

## The problem

In the worst seconds of every workload that failed, servers were making TLS connections at the priority of lookups. There were three triggers.

- When a version with another plan retired, each node asked a holder of every shard. That is 97,000 dials at 180 x 3.
- When the leader was late, each node dialled its neighbours, nine witnesses and seven strangers at once.
- Rankers arrived, or servers came back.

## The deletion gate

| Option | Dials at 180 x 3, by arithmetic | Verdict |
|---|---|---|
| Ask only about the node's own shard | None | It brings [a loss of rows](bugs/old-shards-delete-rows-of-lost-new-shard.md) back. |
| The leader says that all shards exist | None | Its word is a heartbeat old, and a full disk could not be freed without it. |
| One node gathers, and remembers for 2 s | 720, all at that node | An answer could be older than the asker's catalog, which [the gate](a-gate-before-deletion.md) forbids. |
| **Two levels of gatherers, which remember nothing** | **About 870, and at most 26 from one node** | Chosen |

A question waits for a round that begins after it came. So every holder's word is younger than the first question, and counts for 2 s from that, under that catalog, as before.
Rounds are 2 ms apart after each change of the catalog, and slow to 100 ms, since a word is of no use once the catalog has changed.

The first form passed to another gatherer after any incomplete answer. With two silent holders in each shard, all three levels then kept turning past the good one, and nothing was deleted in 15 s.
Now a silent gatherer loses its turn at once, and one with part of an answer after eight tries.

At 25 x 3 in `CrowdingTest`, the old gate made 1,800 dials, and the test allows 150.

**Cost.** Silent holders delay a deletion by up to 12 s, where it was 1 s. A node of 0.2.0 gathers nothing, so during an upgrade a retired plan may stay until the gatherers have restarted.

## A late leader

A lease lasts 3 s, and a node first misses the leader after up to 2.25 s. In what is left, most witnesses must answer it.

| Option | Verdict |
|---|---|
| Spread the dials over some seconds | Leases would end. |
| Ask only five witnesses | It saves under half, and one slow witness ends a lease. |
| **Keep those connections open, with one ping a second from each node** | Chosen. With handshakes at low priority it is also needed: a busy witness could not greet 540 nodes in 0.75 s. |
| Keep them open with no ping | A connection whose certificate had ended would fail just when it was needed. |

Strangers wait for 10 to 30 s, unless the lease ends first. **Cost:** a witness keeps a connection from every node, as it did during an outage.
The simulation passed 5,150 seeds of all nine kinds. The one seed that [pinned an open bug](seeds-that-fail.md) now draws other faults, so a script took its place.

## The thread for handshakes

| Option | Verdict |
|---|---|
| Lower the thread that accepts | It also sends heartbeats, and clients would gain nothing. |
| Move the connection to a low thread until it opens | That thread would hold the connection's lock, which a lookup takes to send. Closing it would wait for that thread too. |
| **The loop moves the bytes, and a low thread has OpenSSL** | Chosen. The two share only a list that needs no lock, and an eventfd. The loop keeps two reads and two writes. |
| The idle class | [It starves.](loading-priority.md#a-guaranteed-share-after-all) Nice 10 is sure of a tenth of a contested core. |

A node's own dials go before a crowd of callers, so that it finds a new leader. A controller's thread keeps its priority. The router's gRPC port uses the thread too. `HandshakePacer` is gone.

## Figures

`experiments/upkeep/cases.py` has the commands: TLS, 12 ms, and 8 cores for each case, on an idle EPYC virtual machine. The builds took turns, three times. No answer was wrong.
`kestrel` has a twentieth of its rows. `lost-leader` is the same with the leader killed twice in 20 s, and `large` has 40,000 IDs a lookup. "Before" already has [the new records](sealed-records.md).

| Running lookups on time, % | 0.2.0 | Before | Gate and gossip alone | The thread alone | [Cheaper handshakes](cheaper-handshakes.md) alone | All |
|---|---|---|---|---|---|---|
| 300 rankers arrive at 30 x 3 | 5.3; 6.8; 5.3 | 34.9; 46.0; 20.2 | 51.1; 32.2; 46.5 | 96.8; 94.2; 96.1 | 39.5; 32.0; 65.0 | **95.9; 95.9; 97.3** |
| Of those, served in 10 s | 292; 298; 296 | 298; 296; 299 | 299; 299; 300 | 180; 103; 174 | 299; 298; 299 | 290; 297; 294 |
| The leader dies | 96.5; 97.6; 98.2 | 99.37; 99.23; 99.43 | 99.99; 99.98; 99.74 | 100; 100; 99.98 | 99.57; 99.29; 99.17 | **99.97; 100; 99.94** |
| A zone dies | 72.6; 80.7; 76.8 | 97.3; 97.6; 95.3 | 98.4; 98.3; 97.5 | 99.3; 98.6; 98.3 | 97.6; 96.1; 98.2 | **99.3; 99.5; 99.3** |
| It returns | 54.2; 72.8; 62.8 | 73.5; 80.0; 74.5 | 78.6; 76.3; 72.3 | 78.9; 77.8; 80.2 | 73.4; 74.3; 79.9 | 80.9; 87.0; 83.8 |
| All routers then restart | 54.1; 59.3; 51.3 | 66.2; 52.8; 65.6 | 75.7; 71.5; 75.6 | 57.8; 33.3; 77.4 | 78.4; 65.7; 68.9 | 55.2; 74.5; 63.4 |
| `large` at 60 x 3, after a rebalance | 95.9; 99.4; 98.7 | 99.8; 99.3; 99.9 | 99.8; 100; 99.0 | 99.7; 99.2; 99.0 | 99.1; 99.3; 99.7 | 99.4; 99.9; 99.9 |

The thread protects those that run at the expense of those that arrive, and the cheaper handshakes give most of that back. It does nothing for a restart of all routers, in which lookups wait for connections.
The last row tells the builds apart no better than chance.

## What stands in the way of a returning zone

A trial that had lowered the whole of each node's agent kept 99.3% there, in one run. This does not. We profiled one return, on a noisy machine, where it kept 64% and 0.2.0 kept 41%.
Sixty nodes, the controllers and etcd shared three cores, which were full from the return to the end of the profile.

| Those three cores | Starting processes, and their first load | Handshakes | Agents | Lookups |
|---|---|---|---|---|
| From 0.5 to 1.5 s | 28% | 8% | 9% | 37% |
| From 1.5 to 5 s | 2% | 31% | 10% | 45% |

A thread at nice 10 gets a tenth of a core, but here dozens of processes each have one. They made 2,000 connections. And the client's throttle refused three in five of the misses.
So what remains is fewer connections, another answer to overload, and perhaps a lower priority. Nodes with machines of their own have one such thread each.

## Other upkeep

We sampled 60 x 3 with 100 rankers at 4,000 lookups a second, once. Between publishes, over all 180 nodes:

| At the priority of lookups | Cores | For each node |
|---|---|---|
| Agents: heartbeats, pings, catalogs | 0.28, and up to 0.69 in a publish | 1.5 ms a second |
| Main threads, which read the container's limits; this includes other programs of that name | 0.15 | Under 0.8 ms |
| Reading the certificates' files; checking the node's address | 0.07; 0.04 | 0.6 ms |

The serving threads had 4.7 cores. All of this is 0.3% of a core for a node, and heartbeats wait for most of it, so it stays. Loading, scrubbing, catalogs' files and hot lists were already low, but for a node's first load.
Only the gRPC port's handshakes needed mending. That run kept 92.7% on time, with its servers' cores nearly full, and had no old build beside it.

**Open.** A rebalance's senders still dial every holder, which took 40 core-seconds at 60 x 3. That is now at low priority.
In the sampled run, versions took 5.5 to 6.3 s to become visible. Whether the thread slows a publisher's dials to full nodes was not measured, nor was nice 15.
