# The cost of a lone lookup in a quiet client

2027-01-08. Code: `EventLoop::Borrow`, `Worker::StartHere`, `Links::WakeOnlyFor`, `src/batch/flat_memory.h`, `src/batch/repeat_share.h`.
The switches and every run are in `experiments/lone-lookup`.

## The problem

A ranker took half of a `kestrel` lookup's CPU. Its profile was flat: cache misses in small objects, about thirty allocations, and three or four wakes.
We wanted a lean path without a second engine.

## Method

`kestrel`, 60 x 3, plain text, a ranker for each 100 lookups/s, 10+2+12 cores of a Zen 5 virtual machine. **The host was very noisy.** For 35 minutes it
withheld 9 or 10 cores, and those runs are void. Idle-class spinners, tried once to keep the processors awake, did not mend that. Later it withheld none, but its speed swung: within one run, the same load took 14 cores and then 19.

So variants took turns inside one run. Turns of 0.2 s left an error of about 30 us, and nearly made us drop two changes that gain. A hundred turns of 50 ms leave 5 or 6.
Three of the runs in turns had 0.6 to 0.9 cores withheld. That voids their rates, so only their paired differences are used.

## Each change by itself

In us a lookup, all roles together.

| Change | Gain | How we know |
|---|---|---|
| [No cache where it does not pay](a-cache-that-pays.md) | 23; 30 | Two runs with long turns |
| The caller sends the calls, in the sleeping thread's place | 14 ± 6 | In turns. Earlier runs gave 14, 11, 2 and 1, with errors of 12 or more |
| No review after a quarter of the deadline, where it has nothing to do | 19 ± 5 | In turns |
| The links and calls are fetched ahead, together | 15 ± 6 | In turns |
| Up to eight lookups in flight, not two, wake the thread once each | 3 ± 6 | In turns. It is meant for overload, where it was not measured |
| Short lists with few repeats are not searched for them | 8 ± 13 | In turns; an overloaded run lost 33. The function fell from 35 to 15 in profiles |
| A batch's arrays lie in one block, and table names are compared once, not hashed | About 15 | Profiles only |
| Nodes' sockets are muted, and read when the router has replied | Not isolated | It removes one system call, and the caller's sending needs it |

Two probes in a row at 13,000/s, before and after all but the review, the fetching ahead and the eight: the ranker took 636 us and 534, and all roles 1,334 and 1,266.
The client's thread now looks at its batches 1.56 times a lookup: 2.16 with the early review, and 2.38 if the caller does not send. The caller sends 88% of lookups; most others wait for company.

**The review was found by accident.** A longer cycle in the routers made the *rankers* dearer. Each lookup still out after 3 ms was woken, and given a `Recovery`. So cost rose with latency, which feeds an overload.

## What borrowing costs

- `LookupAsync()` keeps its caller for about 0.2 ms, with the GIL in Python's asynchronous form. So only a lookup that leaves alone, of up to 1 MiB, is sent in that way, and none by a client with `cpus`.
- Each client thread has one more descriptor, a timer that the caller can set.
- No callback or log line may run on the caller, who may hold its own locks. They are posted.
- **We overlooked the caller's `thread_local` objects.** A lookup from a thread's last destructor planned its calls in freed memory. The worker now lends its own.
- The share of repeats was first kept for each thread too, so one client's traffic decided for the next. A test of repeated IDs caught it.

## What failed

| Tried | Result |
|---|---|
| Fetching the output's lines ahead | 3 ± 11 gained |
| Nodes rest for 2 ms | 11 ± 16 gained, and 0.4 ms more at p99 |
| The search for repeats in three passes, or with its addresses worked out ahead | 2.7 to 3.1 ns an ID, against 2.5 to 2.8. We had guessed that the host forbids loads to pass stores; a test showed that it does not |
| A later timer for hedges to nodes | Not built: their replies are read late, so their estimate of lateness already follows the router's |

## The cost, beside the floor

A ranker at 13,000/s, in one of the host's slow spells, before the last three changes. The floors are estimates, for a quiet host and warm sockets.

| us a lookup | Before | After | Floor |
|---|---|---|---|
| Planning, 11 sends, the caller's own sleep, and waking the nodes | | 269 | 45 |
| Receiving, with its copy | 68 | 69 | 45 |
| Copying rows out | 49 | 42 | 37 |
| The cache | 73 | 1 | 0 |
| Checksums of replies, and the benchmark's digest | 15 | 13 | 8 |
| The rest | | 140 | 10 |
| The first row and the rest together | 425 | 409 | 55 |
| All | 630 | 534 | 145 |

The path still makes about fifteen allocations, for the gate, the queue and the batch's calls. What is left is mostly the kernel's: a send on a cold socket takes about 14 us,
which on loopback includes delivering it and freeing the last reply. **No change of this kind will reach 470 us for the whole request.** Fewer calls would.
