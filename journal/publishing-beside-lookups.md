# What a publish takes from the serving threads

2027-01-08. Code: `ControllerLink::OnAnswer`, `ShardServer::Open`, `SnapshotEditor::Adopt`, `Scrubber::CheckSegment`.

## The problem

Where nodes share cores, 180 agents and catalog writers ran at the serving threads' priority within 0.36 s, three times a publish. At 17,000 requests/s, giving them, the controllers and etcd nice 15 cut
the nodes' waits of over 3 ms from 215 a second to 28, and the p99 in those rounds from 9.2 ms to 7.1. But an agent at nice 15 can starve, and it sends the heartbeats.

[`count_publishes.py`](../experiments/publish-cost/count_publishes.py) ran `kestrel`'s versions on an idle 60 x 3 cluster, under `perf`. The machine was overloaded, so only the shares count:

| Samples, in thousands | A delta, over 17 s | The rebuild, over 55 s |
|---|---|---|
| Loaders: faults on huge pages | 2.8 | 19.1 |
| Loaders: our code | 2.1 | 12.3, of which 5.0 made the index |
| Loaders: the rest of the kernel | 1.7 | 8.8, of which 2.9 read files and dropped their pages, mostly for the scrub |
| Agents, with their idle work | 3.6 | 7.6 |
| Catalog writers | 0.8 | 0.8 |
| The publisher | 0.5 | 6.6 |

## Choices

| Change | What it gains by itself |
|---|---|
| The low-priority lane decodes and checks a patched catalog, and frees the one before. | That was about 30% of what a delta adds to an agent, and its longest task. It costs two more wakes a round. |
| The agent runs in short turns and preempts nobody, at its full weight. The writer has nice 10. | Not timed apart. A turn of 0.4 ms at nice 10 is the first to rank behind a serving thread's. |
| The index is built 64 rows at a time: keys and checksums, then insertions. | In [`seal.cc`](../experiments/publish-cost/seal.cc), it went from 4.4 times the samples of the rows' checksum to 2.8. One profile each. |
| The scrub tells the kernel exactly what it will read. | A small node read 3.0 to 3.2 MiB a minute, and 11.6 to 12.6 before, on a disk with 8 MiB of read-ahead. |

The whole of a leader's answer waits for its catalog, since the lease in it rests on that catalog. To the protocol that is only a slower network. After 0.1 s the agent decodes the catalog itself, so a starved lane silences no node.

## Result

**A full run still fails where loading is dear.** One was made at 17,000 requests/s, with all this and [one moment](one-moment-for-a-cut-over.md), while the machine was slow: serving alone took 8.3 of the nodes' 12 cores.
It was 96.7% on time. The deltas had 88.1, 99.6 and 99.6%, and the rebuild 96.1%, visible after 22 s. The misses came while rows were loaded, and no longer at the switches.

In that rebuild, clearing fresh huge pages took 25 of the loaders' 41 core-seconds. It held a core for two samples in a row, or over 3 ms, 526 times; all their other work did so 141 times.
The first delta's worst second had no such faults. There the serving threads rose to 10 cores, probably from hedges, and none was idle.

## Not changed

- **Fewer rounds.** We expected spare ones, and found none. Finished parts and the proposal are already kept from the nodes. The three that remain reserve memory, seal and publish, and each waits for the answers to the last.
- **Fresh memory,** though it is the largest item. A node takes 5.5 MB for a delta and 45 MB for the rebuild, which is just the new rows and index. Their price is this machine's, whose host takes free pages back.
  Keeping 125 MB a node halved the rebuild's loaders, from 30 core-seconds to 15, and made it visible after 9.9 s in place of 15.8. But the peak rose from 19 GB to 25, and retired versions are promised to give their memory back.
  [`MADV_FREE`](../experiments/publish-cost/lazy-free.patch) lets the kernel take it at need, but leaves it in the resident size too. That was built: a small node's later rebuilds took no fresh memory, but it rested at 131 MiB in place of 89.
  Keeping it for a minute would help only a benchmark that rebalances just before it rebuilds.
- **The round that seals a delta.** Its loaders all run together, and 15 at nice 15 weigh half as much as a serving thread. [A round three times as long](../experiments/publish-cost/longer-seal-round.patch) was built.
  Lengthening all rounds had gained nothing once the catalogs had low priority: a p99 of 7.3 ms against 7.1.
- **The second checksum of a rebuild's rows,** which is 2% of it. It is what shows that the index was built from sound IDs.
- **The publisher.** Two fifths of it is the kernel's copy into three sockets, and the rest is flat.

The two patches were timed together, and not apart: alternating full runs at 11,500 requests/s on Zen 3, where an earlier build's probe had passed 12,990. All six failed.

| | On time, % | Worst cut-over, % | The rebuild is visible after, s |
|---|---|---|---|
| Without | 97.97, 95.03, 95.61 | 93.6, 85.1, 88.8 | 14.5, 11.9, 15.8 |
| With both | 98.83, 77.37, 97.57 | 96.9, 74.5, 92.0 | 12.8, 28.5, 11.5 |

The host withheld 0.23 cores in the worst run. That hints at a gain and does not show one, so neither is used. Either way, the misses peak 1 to 4 s after a publish begins.
