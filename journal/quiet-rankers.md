# The cost of a quiet ranker's lookup

2027-01-07. Code: `src/net/wake_moderator.h`, `EventLoop::WakeOnlyFor`, `src/engine/path_chooser.cc`, `src/model/call_cost.h`. The
switches are in `experiments/wake-ups`.

## The problem

On the mixed path a `kestrel` lookup makes 11 calls. The first profile had a quarter of the client's time in waking shard threads, and
the rest spread flat. A ranker that works for 0.5 ms in every 10 finds its sockets, buffers and tables out of every cache. The aim was
4 times Valkey's rate. **[Full runs](../docs/reference/performance.md) reached 1.1 times, as `d8e12f5` does.** The probes below pass at about 13,000.

## Method

`kestrel`, 60 x 3, plain text, 24 cores of a Zen 3 virtual machine, about 150 rankers, probes of 1.5 s with the replica pauses. Each
variant is **one run**, in one sitting, so a difference under about 7% is no finding: the base's own client cost was 546 to 590 us
across variants that did not touch it. Valkey passed 5,500 in that sitting, with 0.38 cores stolen, and failed 6,325. We took that for
2.2 times Valkey, wrongly: a proper search on the same kind of machine gave it over 8,000.

## Each change by itself

CPU is in us a lookup: client + router + shards. The base has both kinds of moderation, at 1 ms.

| Variant | CPU at 10,000/s | On time at 13,000/s | At 16,000/s | Kept |
|---|---|---|---|---|
| Base | 589 + 164 + 821 | 98.1% | 85% | |
| Clients wake for every reply | 689 + 164 + 943 | 95.2% | 67% | Waking once was kept |
| Servers wake for every call (void: 1.9 cores were stolen) | 793 + 184 + 1,000 | 30% | 11% | Resting was kept |
| Rests end on a grid of 1 ms | 602 + 175 + 813 | 92.5% | 87% | No |
| `SCHED_BATCH` for serving threads | 587 + 153 + 809 | 98.4% | 87% | No: it could not preempt a loader |
| Shards rest for 2 ms | 546 + 158 + 738 | 99.4% | 93% | No: see below |
| Routers merge for 2 ms | 593 + 119 + 798 | 99.9% | 94% | Yes, while batches gather four or more |
| No caches | 545 + 153 + 841 | 99.99% | 65% | The cache stays, for storms |
| Everything through routers, 8 + 9 + 7 cores | 361 + 438 + 511 | 93.9% | 44% | No |
| No split of the cores | 700 + 315 + 1,114 | 26% | 6% | |

The worth of servers' resting is **not shown by a clean run**. An earlier sitting had it on and off only in overload, where a thread
always has work and the two cost the same. The two 2 ms variants together passed no more than either (98.8% at 13,000, with 0.47 cores
stolen), since their delays add. The router's was chosen because it also delays no hedge to a shard.

## How the two kinds of moderation work

**Servers.** A timer would slow a caller that waits for each answer, so the caller says how long it would gladly wait: a sixth of the
time between its own batches, and at most a twelfth of its deadline. A closed loop therefore offers a small share of its own latency. A
server rests only while calls come oftener than that.

**Clients.** No timer. The thread sleeps on the socket whose reply should come last, the router's, and then reads them all. A
hedge's timer still ends the sleep.

## Fewer, dearer calls

A call costs about 73 us on this machine, both ends together, and a second hop about 1.7 us a KiB. So a call is worth 40 KiB there, and not
the planner's 6. With 40, the planner keeps only the 25 small tables dense, in 9 lanes of 3, and routes 96 KB.

| | Calls, routers' included | CPU at 12,000/s | On time at 14,000/s | At 18,000/s |
|---|---|---|---|---|
| 3 lanes of 10; two runs | 13.3 | 1,613; 1,511 | 99.3%; 94.8% | 70%; 72% |
| 9 lanes of 3; three splits of the cores | 7.0 | 1,507; 1,272; 1,203 | 93.7%; 99.5%; 96.3% | 85%; 83%; 78% |
| All through routers | 4.5 | 1,180 | 87.8% | 52% |

It saves about a sixth of the CPU and passes no higher rate, since the routed part is then both large and on the critical path. Between
machines, routing is what misses 12 ms. So 6 stays.

## What is left, beside the floor

At 13,000/s, from a profile of all 24 cores, in us a lookup. The floor is for Zen 5 with warm sockets.

| | Measured | Floor |
|---|---|---|
| The kernel, in shard nodes | 415 | |
| The kernel, in clients and routers (about 90 of it copying) | 395 | 180, with the row above |
| The gather | 210 | 89 |
| The rest of the shard nodes | 125 | |
| Planning, probing the cache, copying out and checking, in clients and routers | 265 | 35 |
| The load generator's threads, the hot list and the rest | 75 | |

Over half is the kernel's TCP on cold sockets, with no symbol above 3%. Tuning our own code cannot double the rate. What might: fewer
sections in a call, by placing small tables whole; or datagrams, which need congestion control and encryption of our own.

## What failed, and wrong guesses

- **Descriptors.** The first runs ended with every server "dead". They were alive: the load generator had run out of descriptors. Two
  lookups that happened to share a batch made direct calls to 60 shards pay, so each ranker connected to 180 nodes. And each search for a
  view opened five more connections. Now a client connects only after 16 such batches, within a quarter of its limit, and widens its search only
  when nobody answers. We first suspected another program of killing them, and then the profiler.
- **An early profile flattered.** One number picked both the lane and the replica, so a lane's rankers all used one replica, and a third as many
  threads woke. The simulation found it.
- **A whole sitting was wasted** on rates chosen for Zen 5, at which a Zen 3 machine only collapses.
- **Holding back took a slow network for overload.** Across machines a lookup takes half of its 12 ms with no load. After one stall, a client
  steered towards a latency that it could never reach, for 30 s. It now judges a queue against its usual latency. The first version of
  that let a growing queue become "usual", and `read_targets` caught it (81% on time after a surge, where 90% is required).
- **It also held back patient lookups** when the same client's hurried ones were late. The outside checker caught that: 61 of 25,053 owed lookups.
  The first remedy also compared a lookup's time with the last latency, and one answer that took a second then cost 5 of 40,090. Leaving the
  latency out failed `read_targets` (65% of capacity on time, where 80% is required), probably since a late hedge has had little time. It now uses the mean of the last few.
- **We tuned on probes, and compared with `d8e12f5` only at the end.** Full runs fail a quarter lower, in the first delta's cut-over, and that was
  not traced. Nor was the busy client's loss: its shard nodes cost 40% more, and the plan, the layout and the harness's longer trace all changed together.
- Prefetching a batch's cold buffers was added on the strength of a profile, and not measured by itself.
