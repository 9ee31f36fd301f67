# Publishing while the cores are nearly full

## Problem

Near the max rate, `kestrel`'s rebuild took 25 to 31 s to become visible, against a limit of 20 s, and the on-time share
of cut-overs fell under 99%. The suspects were the idle class, which starves, and a starved thread holding a lock that a
serving thread wants. Everything below ran on one 32-core AMD EPYC virtual machine, Linux 7.3 with `preempt=none`.

## Where the time goes

A rebuild at 31,000 requests/s, from each thread's `schedstat`, summed over 180 nodes on 11 cores:

| Threads | Core-seconds | Priority |
|---|---|---|
| `store` | 19 | idle |
| `bulk` | 2.7 | idle |
| `agent` | 1.7 | normal |
| `catalog` | 0.5 | normal |
| The publisher | about 3 | nice 10 |

Idle heartbeats cost 0.03 of a core in all, and the controllers with etcd 0.14. We had meant to cut both, and left them.

## Which class for the loaders

`experiments/loading-priority/shared_core.cc` puts 16 serving threads and some spinning threads on one core. One run of
4 s each, at a nominal load of 65%; the switches between threads bring it to about 82%.

| Background | Serving threads' turn | p99, ms | Background's share |
|---|---|---|---|
| None | default | 1.18 | |
| 16 idle | default | 1.35 | 18.6% |
| 16 idle, yielding every 0.2 ms | default | 1.88 | 16.8% |
| 16 idle, with turns of 0.1 ms | default | 4.10 | 18.4% |
| 16 at nice 19 | default | 7.16 | 22.1% |
| 16 at nice 19 | 0.3 ms | 1.53 | 18.8% |
| 1 at nice 10, as the publisher was | default | 3.25 | 20.2% |

So the idle class does no harm through the scheduler, and any other class does, unless one side's turns are short. A
second series, at 70%, shortened only the background's turns: to 0.3 ms for 16 at nice 19 (p99 2.11 against 7.90), and
to 0.5 ms for one at nice 10 (1.87 against 4.56). With no background, four cores gave 1.5 to 2.8.

That made nice 19 with short turns look like a free guarantee of progress. On the real cluster it was not. Four rebuilds
in one run at 31,000 requests/s, with the threads' settings changed from outside between them:

| Loaders | Threads other than `serve` | Visible after | p99 in the spans of 100 ms while sealing |
|---|---|---|---|
| Idle | On the node's one core | 10.4 s | mostly 6 to 8.5 ms |
| Nice 19, short turns | On the node's one core | 9.1 s | mostly 8.5 to 11 ms |
| Idle | On any server core | 7.7 s | mostly 5 to 8 ms |
| Nice 19, short turns | On any server core | 7.5 s | mostly 7.5 to 11 ms |

The machine was fast that hour, and the serving threads left 40% of their cores free. With a whole node pinned, the
busiest core finished two seconds after most, while those stood idle. Pinning was the larger effect, and the class
bought almost nothing for its 2 to 3 ms. The loaders stay in the idle class. The cost remains that a machine with no idle
time hardly publishes at all.

The publisher keeps nice 10, now with turns of 0.4 ms. It also has up to eight senders, not one for every four cores: its
two senders could each use only what was left of one core, and the upload left 15 to 20% of the server cores idle.

With these changes, the ones below and a cheaper seal, one full `kestrel` run at 38,000 requests/s on 24 cores passed. The
rebuild was visible after 7.1 s, the deltas after 1.5 to 1.8 s, and the worst cut-over was 99.83% on time. The serving
threads used 6 to 7 of their 11 cores. The rebuild still needs about 20 core-seconds, so the limit of 20 s needs the
servers to leave a little over one core free in all.

With only 7 cores for the servers, at 36,000 requests/s, the serving threads took about 84% of them. The rebuild was
still visible in 17.5 s, but the run failed at 87.6% on time, in episodes of 0.2 s and more that also came with no
publish running. Half of them began on a whole second, when the benchmark asked all nodes for their metrics at once.

## Inversions

The delay that loaders cause comes from the kernel, which here does not preempt itself. Runs of consecutive `perf`
samples inside one kernel entry, for two full publishes and a delta at a quarter of the size, on a busy machine:

| Thread | In | Runs of 1.5 ms or more | Longest |
|---|---|---|---|
| `store` | Faulting in a huge page | 666 | 11 ms |
| `upload` | `sendmsg` | 91 | 5 ms |
| `store` | Dropping a file from the page cache | 84 | 5 ms |
| `agent` | `malloc_trim` | 44 | 3 ms |

A huge page that was freed moments ago faults in 0.12 ms. The rest is probably the hypervisor, to which this guest
returns memory that has been free for 2 s. These runs [overstate the delay](cost-of-a-publish.md#wrong-guesses), since the
kernel yields within them.

- All nodes trimmed their heaps at the same moment after a publish, at normal priority. A span with 36% of its requests
  late, two seconds after a cut-over, fitted that. Each node now waits a random time of up to 1.5 s.
- The agent sent each upload's acknowledgements, and so took the connection's lock, which the idle-class thread holds
  while it decrypts. That could delay heartbeats. Replies now go out on the thread that owns the connection.
- By reading, a serving thread shares only the lock of the agent's queue with the loaders, for a few instructions, when
  a reader asks for a view. We found no sign of a wait for `mmap_lock` or the allocator, but did not trace them.

## One thread for a message

An uploaded message went from `bulk` to `agent` to `store` and back to `agent`. Its buffer was freed on another thread
than had filled it, so the pools never reused it, and a third of `bulk`'s time was page faults. Now the `store` thread
reads the socket, appends and answers. Anything but a success is handed to the agent, which does as before.

CPU seconds for the same three publishes on 15 x 3, one run each:

| | `agent` | `bulk` and `store` |
|---|---|---|
| Before | 1.23 | 11.1 |
| After | 0.45 | 10.2 |

A node no longer decrypts one message while it writes the last. On an idle cluster that does not show: the upload runs
at the disk's 2.4 GB/s, with the publisher's sorting thread a third busy and under half of the cores in use.

`vmsplice` could save the publisher's three copies into sockets, about 1.7 core-seconds, but only in plain text. It was
not built.

## A guaranteed share after all

2027-01-07

The idle class has a weight of 3 against a normal thread's 1,024, and that cost proved too high: with any busy neighbour, a node
did not come back. Three replicas of 400,000 rows of 64 B on two cores, with and without a spinning process on each core. One run
each, on a machine that was also compiling; the first row is the release, built with more optimisation.

| Loaders | Restart, calm | Restart, busy | Publish, calm | Publish, busy |
|---|---|---|---|---|
| Idle | 0.15 s | 54 s | 0.23 s | 64 s |
| Nice 10, turns of 0.4 ms | 0.18 s | 2.9 s | 0.45 s | 2.4 s |

Nice 10 was the first guess, and too heavy where nodes share a core. `shared_core.cc` again, at a load of 65%, on a 4-core virtual
machine. Each p99 is the median of three runs, in ms; with no loader it was 1.4.

| Loaders on the core | Idle | Nice 10 | Nice 15 | Nice 19 | Nice 15, turns of 0.1 ms |
|---|---|---|---|---|---|
| 1 | 1.5 | 1.7 | | | |
| 16 | 1.5 | 6.5 | 2.1 | 2.2 | 6.2 |

So loaders have nice 15, a weight of 36, which is twelve times the idle class's. The load at a start keeps normal priority, since the
node serves nothing until it ends. With both, and the [paged layout](paged-layout.md), the busy restart above took 0.33 s and the
busy publish 1.9 s.

Using the idle class until a loader starves is not possible: without privileges, a thread cannot leave it. So the weight is the
guarantee, and the short turns are the pacing.

The serving thread also stopped sharing the agent's queue with the loaders for views. It answers from a snapshot that the agent
publishes, and hands over only a request that has to wait or be refused.

## Nice 19

2027-01-10. The tool is `take_turns.py` in `experiments/tuning`.

Once [a router's pause was cheap](a-router-that-rests.md), `kestrel` at 60 x 3 missed 0.01 to 0.15% of lookups in calm seconds, and 1 to 2% in publishes. A profile showed latency rising exactly while loaders filled the nodes' cores.
Fourteen nodes share each core there, so their loaders together weigh half as much as a serving thread.

[An earlier trial](why-cut-overs-were-late.md#priorities-are-not-the-cause) had found that the class made no difference. It ran where a fresh huge page stops the processor for 3.3 ms, whatever the class. Such faults were 72% of the loaders' time there today.
On a Zen 3 machine whose memory had been touched, they were not among the loaders' first five functions.

There the loaders' class changed every 0.13 s, through one run of 30 s with all four publishes, at 11,550 requests/s with TLS and nothing held back:

| Loaders | % missed in publishes | While the nodes' cores were over 85% busy: % missed; p90, ms |
|---|---|---|
| Nice 15 | 5.4 | 8.7; 11.6 |
| **Nice 19** | 3.1 | 5.1; 10.5 |
| Idle | 2.3 | 2.6; 9.2 |
| Idle, and serving threads in `SCHED_BATCH` | 1.6 | 2.3; 8.9 |

The other run of that kind, and two full runs, were void: the host withheld 2 to 3 cores. With idle loaders, one full run at 12,100 had 99.04% on time and 98.3% in its worst cut-over, and the rebuild took 14 s.
With nice 15, one at 11,000 had 99.56 and 98.8%, with 8 cores for rankers in place of 9.

So the idle class may be worth a tenth of the rate, and nice 19 half of that. The idle class still starves beside any busy program, and so it stays out.
Nice 19 has a price too: beside one, a loader gets 1.4% of the core where it got 3.4. I did not time a publish in that case again.
Loaders that sleep when they see the serving threads wait could have both. They were not built.
