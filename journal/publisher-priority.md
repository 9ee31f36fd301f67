# The publisher's scheduling priority

## Problem

A publish must not slow lookups on the same machine, so the first publisher put all its threads in Linux's idle class
(`SCHED_IDLE`). I assumed that idle threads get whatever is left and that something is always left.

Trainers' machines have nothing left. Pinned to one core beside a single busy shell loop, a 14,000-row delta that takes
0.12 s took **16.4 s**. The thread that keeps the draft alive was starved too, so a larger publish could have been
discarded as abandoned. An unprivileged thread cannot leave the idle class, so "start idle, and promote when starved" is
not possible.

## Options

`experiments/publisher-priority/priority.cc` puts a serving thread (one request each millisecond) and a spinning
background thread on one core. It counts only the time for which the background thread ran while a request waited,
because the machine was busy with builds. These are the figures from the less disturbed of two cores, on Linux 7.3:

| Background class | p99 delay, server 30% busy | 70% busy | 100% busy | Background's time at 100%, over the server's |
|---|---|---|---|---|
| `SCHED_IDLE` | 0.05 ms | 0.05 ms | 3.4 ms | 0.4% |
| `SCHED_BATCH`, nice 19 | 0.05 ms | 0.05 ms | 4.0 ms | 1.6% |
| `SCHED_BATCH`, nice 10 | 0.05 ms | 0.05 ms | 32 ms | 10.7% |
| Normal | 3.5 ms | 612 ms | 1,514 ms | 100% |

## Choice

- `sheaf publish` runs as `SCHED_BATCH` at nice 10. While the server has headroom, that delays it no more than the idle
  class does. On a saturated core a publish is about 10 times slower, not 250 times.
- The library changes no priority. Its threads inherit the caller's, because a trainer that calls it is waiting for it.

The cost: a server that needs more than about 90% of a shared core loses up to a tenth of it during the upload. The
experiment uses one core, so it does not show another advantage of the idle class: the kernel prefers such a core when it
chooses where to wake a server.

With sixteen serving threads on the core, nice 10 did delay them, by about 2 ms. The command now also asks for short
turns; see [loading-priority.md](loading-priority.md).
