# Thousands of quiet clients and an overloaded cluster

## The problem

[Early refusal](overload.md) was built and measured with a few busy clients. With 2,500 quiet ones,
[223 machines](what-breaks-first.md#4-separate-machines) served fewer lookups as more were offered, and one machine had 0.2% on time.

That machine's load generators were overloaded too, so it proved little. `experiments/growth/overload.py` gives three routers a core
each and the rankers 23, and counts the calls that reach the routers. That count told the story: **each lookup became two to five calls.**
With a deadline of 1 s, the cluster collapsed at 60% of the rate that it served to 25 rankers.

Two rules that were harmless for one client were not for thousands.

- Each client thread could save 64 hedges. For 2,500 clients that is 160,000 lookups, or 20 s of this cluster's work. New clients
  guess that a call takes 1 ms, so they spent them at once.
- Leaving a router after 200 ms of silence cost no budget. A router may queue a lookup for a third of its deadline, and says nothing
  meanwhile to a client that has no other call.

## Options

First, on Zen 5, where 25 rankers got 10,500 a second on time. On-time lookups a second for 2,500 rankers, one run each:

| Deadline; offered a second | 100 ms; 15,000 | 1 s; 6,000 | 1 s; 15,000 |
|---|---|---|---|
| As it was | 3,881 | 1,480 | 56 |
| Probe a router before calling it silent | 4,355 | 2,242 | 6 |
| That, and a refusal takes away the savings | 6,530 | 5,946 | 902 |
| That, and savings of 2 plus 2 for each call in flight | 4,967 | 5,978 | 1,107 |
| All three | 6,415 | 6,000 | 3,711 |

We had expected the probe to settle the silence. It did not: a router that is far behind answers probes late too, so every router looked dead
and every lookup still moved for free. So now another router must answer a *later* message first. "Was heard from lately" is not enough, as a
unit test showed, since an old probe's answer counts.

A profile of the best variant had a fifth of the routers' time in the thread that refuses. It read the whole queue every 200 us, and woke the
engine for a refusal or two each time. Its passes are now spaced by the lookups' patience.

Then, with both of those, on Zen 3, at 8,000 offered. `experiments/growth/overload-budgets.patch` has these variants, and applies to `a86f0d2`.

| Savings | 100 ms | 1 s |
|---|---|---|
| As it was, with neither change | 3,171 | 584 |
| 64, taken away by a refusal | 6,257 | 5,343 |
| 2 + 2 a call in flight | 6,131 | 5,645 |
| The same, and taken away by a refusal | 6,369 | 5,212 |
| The same, with passes every 200 us | 5,880 | 4,645 |
| 6 + 2 a call in flight, and taken away by a refusal | 6,716 | 5,863 |
| 4 + 1 a call in flight | 5,593 | 5,942 |

These are single runs, and do not rank the budgets. We chose by what else each would do.

- Taking the savings away acts only once the overload has begun. It probably looks good here because the warm-up had caused refusals already.
- Calls in flight are few even in a busy thread if lookups are quick, so it would have lost the depth that the gate was passed with.
- **Savings of three hedges plus half a second of the thread's traffic** (chosen) leave a thread with over 120 lookups a second as it was.

The budget keeps its *fullness* when its depth changes. Keeping the balance would leave a new client unable to hedge a burst, and keeping the debt
would leave one that has turned quiet with no hedges for 2,000 calls. The price: a review built a pattern of long quiet spells and bursts that hedges 31% of calls.

## What the smaller budget broke

All three faults were found by a model that reviewed the change, none by the benchmark. Each showed with one router that answers probes but not lookups, as one does that is
cut off from the shard nodes. The old 64 hedges had hidden it.

1. A client with one lookup a second lost 6 to 14 of 60, in a simulation. It must try the router now and then, and each try cost a hedge. So a hedge is
   now given back if it won and the router that it outran then failed. A refusal for overload gives nothing back.
2. Five seconds of 20 ms jitter spent the savings, and a cut then lost 28 of 1,618 lookups on a real cluster. So three more hedges are kept for lookups
   that have used two fifths of their time, by when a busy router would have refused them. The same test then lost none.
3. Jitter of 50 ms against a deadline of 100 spends those too, and a cut then lost 23 of 539. **This remains.** The old client lost none there, but only
   while its first 64 hedges lasted: in a simulation of lasting mild jitter it lost 579 of 6,000, and the new one none.

We found no way for a client with two lookups a second to tell one broken router from a broken cluster, short of spending hedges. Routers could share
that knowledge, or stop answering probes when they reach no shard. Neither was tried.

## Results

The final figures were in `docs/reference/scaling.md` at `d8e12f5`. On the way, three alternating rounds at 10,000 offered gave:

| | 12 ms | 100 ms | 1 s |
|---|---|---|---|
| Before; at 8,000 offered for 12 ms | 398 to 692 | 1,990 to 3,322 | 13 to 232 |
| `db740d1`, the smaller budget; likewise | 4,328 to 4,591 | 5,884 to 6,270 | 5,458 to 5,652 |
| Before | 509 to 863 | 2,179 to 3,331 | 5 to 231 |
| `ffe2108`, with hedges given back | 3,282 to 3,505 | 5,199 to 6,033 | 3,162 to 5,551 |

The final series shows no gain at 100 ms, unlike these two, though its calls a lookup fell just as far. Its host was unsteady, which may be why.

On 37 machines the old client did not collapse until the links were capped, which puts the queue in the network as we had suspected on the 223.
One collapse is left there, at 100 ms, and it does not depend on the number of clients. Routers finished about 4,000 answers a second, which then
lay 35 to 50 ms in their sockets. The intake does not see that time. Counting it is untried.

### The gate

Every full run at 1,000 requests/s on Zen 3, with `stolen_cores`. The first row alternated with the second and the last.

| | Routers, `--delay-ms 1` | Direct, `--delay-ms 1` | No delay |
|---|---|---|---|
| Before | Passed at 0.01, 0.01 and 0.02; failed at 0.02, 0.36 and 0.75 | Passed at 0.02, 0.04 and 0.06 | |
| `db740d1` | Passed at 0.01, 0.01 and 0.02 | | |
| `ffe2108` | Failed at 0.45, 0.81 and 0.84 | Failed at 2.06 | Direct passed at 0.16; routers failed a cut-over at 0.18 |
| `5bcb459` | Passed at 0.01 and 0.05; failed at 1.03 | Passed at 0.02, 0.04 and 0.04; failed a cut-over at 0.36 | Routers passed at 0.01 |

On Zen 5, `5bcb459` also passed direct with no delay (99.88% on time, 0.06 stolen), and failed with `--no-defences`, as it should (96.17%, 0.05 stolen).

With 100 quiet rankers at 3,000 requests/s, all seven runs passed with at least 99.98% on time: three before, three at `db740d1` and one at `5bcb459`.
