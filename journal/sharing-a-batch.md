# One thread for a batch, or several

## The problem

With [one thread for a whole batch](batching.md), a lone request waited for 60 writes and 60 reads in a row: a median of
3.4 ms in an idle cluster, and 5.8 ms through a router with TLS. With 1 ms added to every packet that failed the gate at
1,000 requests/s. It also capped the batch, since latency was its size times the CPU for a request.

## Options

Threads can share planning (a table each), calls (some shards each) and hand-over (some answers each).
`experiments/read-path/sharing.patch` builds the alternatives. `kestrel`, direct, 30,000 requests/s on 24 cores, short
probes with noise of 15%, in us of CPU a request:

| | One thread | One thread, larger batches | All 13 threads share |
|---|---|---|---|
| Calls a request | 3.5 | 2.0 | 1.3 |
| **Engine** | **224** | **219** | **268** |
| Of that, the kernel's copy | 30 | 33 | 62 |
| Copying rows to the caller | 23 | 32 | 40 |
| Waking shards | 29 | 18 | 12 |
| **Shard nodes** | **166** | **190** | **191** |
| Of that, the gather | 38 | 51 | 57 |
| Zeroing socket pages | 15 | 38 | 42 |

We expected sharing to bring the whole to 280 us, by allowing large batches. It saved the calls, and lost more than that
in moving rows between processors, which takes 300 ns a line on this machine. At 40,000 requests/s it had 87% on time, and
one thread passed. Each further thread is also a further chance of meeting a stalled processor.

At light load it is the other way round. At 1,000 requests/s, direct, the median fell from 3.4 ms to between 0.85 and
1.2 ms, for a fifth more CPU. Through routers at 8,000 it fell from 4.7 to 2.8 ms.

## Choice

Both. Up to four threads share a batch while the engine has little in flight, and one takes it all otherwise. The line
between them, for 200 quiet rankers and two routers of five threads, in three alternating probes each:

| Shared below, for each thread | Median at 12,000/s | Missed at 21,000/s |
|---|---|---|
| Never | 4.5 ms | 0.7, 3.5, 0.1% |
| **384 KiB** (measured at 400) | 4.3 ms | 3.8, 1.7, 0.0% |
| 768 KiB | 3.8 ms | 14, 30, 4.0% |
| 1,500 KiB | 3.0 ms | 5.3, 10, 1.5% |

We first shipped 768 KiB, from calm probes. With a router pausing, the other needs every microsecond.

## What did not help

Putting the nodes' serving threads in the batch scheduling class, so that they would not preempt each other; a smaller
burst of hedges; and a lower floor for the limit on work in flight.
