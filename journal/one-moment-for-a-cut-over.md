# One moment for a cut-over

2027-01-08. Code: `src/model/cut_over.h`, `src/control/grace.cc`, `src/engine/switch_queue.h`.

## The problem

Full runs of `kestrel` held about 75% of a calm probe's rate, and failed in deltas' cut-overs. Rankers were [meant to switch together](tracing-a-cut-over.md),
with no message, since all hear of a version at about the same time. At 15,000 requests/s, 43 to 114 of 150 rankers were instead sent back by a server in most deltas. Routers then served two versions
for a second, could not merge them, and filled their cores. Three local guesses each broke the design:

| Guess | What broke it |
|---|---|
| A node with no clients gives no grace. | Clients came to gather on one replica. Any hedge to another was sent back. |
| A client counts 1.5 s from the news in a reply. | A view that the poll brought had no such news, so up to 13% switched at once. |
| A client that hears the news up to 500 times is a busy one, and need not wait. | A quiet ranker hears it 11 times a lookup. |

## Options

| Option | Result |
|---|---|
| Patch each guess: a flag in the heartbeat's reply, a wait after polls, no count | At 17,000 requests/s, a delta's median misses fell from 3,998 to 366. But a lone busy client's publish waits 1.5 s, and the next change can break it again. |
| A time of day in the catalog | Not built: it needs clocks that agree. |
| Hold every version as *coming*, as for large caches, and then release it | Not built. The release is one more round, and every client must then fetch a view at once. |
| **The leader names a moment, and each hop passes on the time left** | Chosen. It rides on messages that are sent anyway. |

A word is late by its journey and never early, so each process keeps the earliest. Nothing is saved: a new leader names no moment for a version that it finds.
No promise rests on the moment, since a publish still waits until every server under lease reports that it requires the version.

The grace is 0.45 s, and 40 ms for each client of the server that has most, up to 1.5 s. So a lone client delays a publish by 0.65 to 0.85 s, by calculation, and an idle cluster not at all.
That rule lost something: a grace used to end when the clients had moved. A publish to the default model now waits even if only other models are read.

A reply that told of a newer version also counted as an anomaly, so every batch of the grace, and every batch of a pinned reader, made a `Recovery`. It now costs two comparisons.
And a router asked five nodes for a view whenever the leader asked for its state, which is every 20 ms of a grace. It no longer does once it has the version.

## Result

[`count_switches.py`](../experiments/cut-over/count_switches.py) has 30 rankers on 3 x 3 nodes that pause, with hedges, gathering and polls. Each makes one lookup a round. Eight publishes each, on a busy machine:

| | Rankers over two rounds early | Rounds from the first switch to the last |
|---|---|---|
| Before | 13, 6, 6, 6, 4, 14, 14, 9 | 27 to 30 |
| Now | 0 in all | 0 or 1 |

## What went wrong

- A small view goes whole, in a reply that is encoded in advance, and so lost the moment. The tests with fake nodes passed; the first with a real node did not.
- A cache that was filled from a *coming* version counted as warm, so its reader would have switched as soon as it saw the release. Such a version now stays in the queue.
