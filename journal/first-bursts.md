# The first bursts, and the first plan

2027-01-09. Code: `Bytes::Pool::Touch`, `Planner::Keeps`, `Planner::Refill`. The tools, the switches, which apply to `b02800c`, and every probe (`ladders.txt`) are in `experiments/shapes`.

## The problem

On `varied` seeds 101 and 102 Sheaf had [0.71 and 0.89 of Valkey's rate](ending-the-waiting.md), and on `heavy` [0.83](every-shape.md). Those figures are from Zen 3.

## Method, and how far to trust it

Zen 5, 24 cores, 60 x 3, plain text, a quarter of the rows, probes of 1.6 s, and cores split by hand. Seeds 101 to 105 have now been used for tuning.
**Most probes were void:** the host withheld up to 5 cores, and at least once another cluster strayed onto ours. So the causes rest on counts and profiles, and no rate here is fit to publish.
No answer was wrong. There was no full run, and `flat`, `storm` and TLS were not timed.

## Bursts stalled rankers on a lock in the kernel

Seed 102 failed at 3,500 requests/s, though no core was full throughout a burst. Later probes of one cluster did better than its first.
The failures' own text said that the ranker's thread had run 10 to 30 ms late. In 1.2 s, 40 rankers had about:

| Page faults inside a socket's read | Sleeps for the address space's lock, in a fault | In `mprotect` |
|---|---|---|
| 9,700 | 2,200 | 340 |

A burst needs more buffers than the pool has. `malloc` grows the heap, under the write lock. The socket's read then faults the new pages in, and a fault in kernel mode takes the read lock.
Readers and writers take turns, more lookups pile up, and those need more buffers. This is probably why [a run's first tenth of a second](every-shape.md#where-it-stands) was among its worst.

The share on time in a new cluster's first probe, at 3,500 requests/s. Void probes are in brackets.

| | Each run |
|---|---|
| As it was | 86.1, 89.3, 92.8, (80.7), (81.7), (84.3), (84.9) |
| A heap that never grows, by `MALLOC_TOP_PAD_`: a bound, which a library cannot set | 99.9, (99.9), (100) |
| One size of block for all large replies (`roomy-blocks.patch`) | 94.8, (91.3) |
| **The pool touches each new block's pages** | 99.5, (98.4), (99.9) |

A fault in user mode locks only its own mapping. With that change three ladders passed up to 4,000, 5,000 and 5,600, the last after failing at 3,500. The three without it passed nothing from 3,500 on, though two stopped at 4,000.

**The benchmark overstates this gain.** Its rankers share an address space, so each waited for the others. A real ranker waits only for its own threads. And pools that have grown do not stall:
in one sitting, with Reno, the old code passed its fifth probe. The price is that a block of up to 1 MiB is wholly resident, though as little as half of it was asked for.

`kestrel` at 18,000 requests/s, in three alternations, all void: 61 to 99.3% on time before, and 89 to 99.9% after. The cheapest probes that passed cost 910 and 900 us.

## The guessed plan outlived the rebalance

A first plan is guessed with no traffic, and a plan stays unless another saves 15%. So the benchmark had been measuring the guess on `heavy` and on most seeds. `plans.cc` prints them.

| Change | By count | Timed |
|---|---|---|
| A router's unmerged calls can be the reason to leave a plan | On `heavy`, routers call 2 shards and not 60 | At 6,600/s, three alternations, four probes void: routers 273, 278 and 270 us, then 162, 149 and 135. On time: 99.0, 69.9 and 94.7%, then 87.6, 95.4 and 100%. |
| Lanes that stay are refilled by the traffic, if that spares 5% | 7 of 25 seeds route 16 to 57% less. Seed 101: 39 KB, not 60. | Seed 101 at 23,000/s, two alternations, void: routers 123 and 117 us, then 112 and 101. 7% fewer bytes on the wire, and **no higher rate**. |

The refill first compared whole costs, and noise then changed plans, with any bar up to 10%. Comparing the routed bytes alone cured that: a cost jumps where direct calls only just pay.
The plans of `kestrel` and `flat` at 60 shards are as they were.

## Two router cores are too few

On seed 101 they were 96% busy at 15,000 requests/s, with the rest half idle. Half of their time was in sends, and a quarter went on waking other processors.
With four, the unchanged build passed 23,000, where Valkey passed 15,000 and failed 18,000 (all void). The harness refits the cores unless a split is given; we did not check that it finds this one.

## Beside Valkey

The highest passing probe of any ladder, void ones included. The sides ran up to an hour apart, and Valkey had fewer ladders, so these are not ratios.

| | Valkey | Before | After |
|---|---|---|---|
| Seed 101 | 15,000 | 23,000 | 23,000 |
| Seed 102 | 3,500 | None from 3,500 | 5,600 |
| `heavy` | 4,000 | 5,800 | 7,400 |

## What did not pay

| Tried | Result |
|---|---|
| Lanes of 4 and not 7, on seed 101, with 6 router cores and not 4 | 696 us against 739, but 95.8% on time against 98.0 at 22,000/s. One valid probe each. We had expected 50 us for each call, and got 15. |
| Routers always wait for the beat, however few lookups their last batch had (switch `e` of `always-on-the-beat.patch`) | Seed 102 at 5,500/s, four alternations: routers 272 to 287 us against 322 to 340, nodes 641 to 683 against 721 to 785. Neither passed, and only the unchanged side was void. A fixed beat added 0.6 to 0.8 ms to the median at 3,500/s. **Worth another try.** |
| Rankers drop repeats of routed IDs | Nothing that we could tell from noise, on either seed |
| Rankers skip their cache for laned tables | 5% more bytes, and no clear change in CPU |
| Reno in place of BBR; spreading over replicas; no counting of hot IDs | None cured the bursts |

## What we would try next

At 6,000 requests/s on seed 102, the last burst's misses waited for a few wide shards, which were silent for 8 to 36 ms. Many of those calls were not hedged.
Their cores may have been full or withheld. Check whether a router's budget of hedges runs out there, since each of its calls holds up a whole batch.
