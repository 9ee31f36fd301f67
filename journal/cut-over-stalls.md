# Stalls at every catalog change

The pacer chosen here was later [deleted](cut-over-grace.md), and a simpler one [brought back](tracing-a-cut-over.md).

## The problem

At 40,000 requests/s, most seconds of a full run had no late request at all, and yet it failed: 98.1% on time, and
94.2% in the worst cut-over. The misses came in about a dozen episodes of 100 ms in which nearly everything was late.
Some were a second after a publish began, and some fell at times when nothing seemed to happen.

## Finding it

A profile of the servers' cores, cut into spans of 100 ms, showed the nodes' agent and catalog threads in every episode.
The quiet times were retirements. Each catalog change reaches all 180 nodes at once, and each spends about a millisecond
decoding and storing it. On 12 cores that is a queue of 15 ms in front of every call. Then every call is hedged, to
replicas on the same cores, and the queue lasts 80 ms.

The loading itself, which we had feared, did no harm. Its threads are in the idle class, and took a third of the servers'
cores for seconds on end with almost no late requests.

## Tried

15 s with two deltas and the pauses; single runs, on a machine whose speed drifted between them.

| | Rate | On time | Worst cut-over |
|---|---|---|---|
| Agent threads at nice 15 | 40,000 | 97.4% | 94.4% |
| Agent threads in the idle class | 40,000 | 98.7% | 97.0% |
| Normal priority, no pacing | 32,000 | 96.7% | 93.4% |
| The leader paces catalogs | 32,000 | 99.4% | 98.1% |

The idle class helps, but the agent also accepts connections and sends heartbeats, and it starves on a saturated core.
So the leader hands a catalog to one node of a host every 2 ms, and only while some node there is serving. With a node
to a machine, or on an idle cluster, nothing waits. Under load on one machine a delta takes about 2 s instead of 1.3.
The hedge budget's depth also went from 200 to 64, a little over one batch, to shorten such storms.

## What went wrong on the way

- The first pacer did nothing, and the machine was so noisy that it took five runs to see that. It grouped nodes by their declared machine,
  and a local cluster declares one for each node. It now goes by the address's host. It also gave up on a node whenever
  that node's held heartbeat expired, which they all do together.
- In the same change we drew each shard's replica independently at random. With nodes pinned, one core then served
  about five times as much as another, its idle-class loaders starved, and a delta took 10 to 14 s. Going back to a
  rotation from one random start fixed it.
