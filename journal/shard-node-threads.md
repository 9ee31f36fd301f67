# The shard node's threads and idle cost

## Problem

One machine runs up to 540 nodes beside the readers. A publish must not delay reads. A node must also answer the
controller within a second while its disk is busy, or it is left out of the publish and has to fetch the version later.

## Choice

The agent is a state machine behind one interface, `NodeHost`: timers, calls, and three lanes for slow work. It runs at
normal priority and never touches rows or the disk. The store and the sockets that carry rows run in the idle class. The
catalog's file has a thread of its own, because every commit waits for that write, and it must not queue behind a seal.

I did not build the alternative with one background thread for everything. Its heartbeats would stop during each seal.

The idle class starves on a machine with no idle time; [publisher-priority.md](publisher-priority.md) has the figures.
Nodes keep it for now. On its own machine a node leaves a core free, and where 180 nodes share 12 cores, the weights of
180 workers at nice 10 would outweigh the serving threads. I did not measure this under read load, because the machine
was too busy with builds for latencies to mean anything. [loading-priority.md](loading-priority.md) has the later
measurements, and why uploads now skip the agent.

## Measurements

20 shards x 3 replicas with TLS, `kestrel` at scale 0.1 (100,000 rows a node). Figures are means over the 60 nodes, from
`/proc`, one run each. Wall times were useless, so these are processor time and memory.

An empty node has 2.1 MB of anonymous memory. At rest a node uses about 0.2 ms of processor time and 3 wake-ups a second.

| Processor time for one full publish, ms | `agent` | `bulk` | `store` |
|---|---|---|---|
| The decoder copies byte fields | 37.0 | 10.9 | 43.0 |
| The decoder shares them | 7.5 | 9.4 | 33.6 |

I had taken the copy for a small cost, at the speed of `memcpy`. It was 40% of a publish on the node, and it ran at
normal priority. The copies went into fresh memory, so page faults are the likely cause. These figures move with the
machine's load: a later run of the second row, at a load average of 280, gave the agent 18.7 ms.

| Anonymous memory at rest, MB | After a publish and a delta | After a rebalance (21.7 MB of rows and indexes) |
|---|---|---|
| Buffers stay in the pools and the allocator | 15.3 | 34.3 |
| Pools emptied and `malloc_trim` once idle | 10.9 | 26.9 |

The trim runs on the agent's thread. It takes every arena's lock, and an idle-class thread that lost the processor while
holding one would stall a serving thread.
