# Retirements and sweeps do less, and nodes sweep in turns

2027-01-10. Code: `Snapshot::Edit`, `LayerReader`, `DeadShareOf` in `src/shard/node_agent.cc`, `FindStates`, `src/hot/hot_list_link.cc`.

## The problem

[Publishes held 94% of the slowest requests](where-the-time-goes-after-tuning.md), though a third of the cores were idle. [The tenth of a series of deltas took 24 s](why-cut-overs-were-late.md#priorities-are-not-the-cause).
And at 60 x 3 [a delta a second fell behind](a-short-grace.md#first-results).

## Method

Cluster runs had TLS, and 9 + 2 + 13 cores of a Zen 5 virtual machine, with [a profile on the lookups' clock](../experiments/late-lookups). No answer was wrong in any.
Compilers filled the other 8 processors, and **the cost of a lookup drifted by about a third between runs.** Each run was made once, with loaders still at nice 15. So they show what happens, and only the store's own benchmark shows what a change gains.

## What a publish costs

The first trace was `kestrel` at 60 x 3 and 10,000 requests/s, with no faults: a delta, a rebuild, and then eleven deltas of 5%, four seconds apart. These are core-seconds on the nodes' cores.

| | Store threads | Of that, faults on fresh memory | The rest, above a calm second's |
|---|---|---|---|
| A delta of 5% | 2.6 | 0.2 to 0.9 | About 3: agents 0.9, the leader 0.6, catalogs' files 0.5, the publisher's handshakes 0.5 |
| Retiring it | 0.75 | | |
| The rebuild | 33 | 21 | About 9, half of it the publisher |
| Retiring a whole rebuild | 0.3 | | |
| A sweep of every node | 15 to 20 | | |

**A wrong guess.** We expected the unlinking and freeing of a whole version to make an episode about 7 s into a run. It took a third of a core for a second, and 12 lookups missed in it.
Misses did rise two seconds later, when this machine returns free memory to its host, but dials rose too. The second trace had no such episode. So retirements were not spread out.

**Priorities cannot hide all of it.** While the loaders ran, the busiest core's serving threads took 75 to 86% of it, where the same lookups had taken 45%. Rankers, on cores of their own, took a tenth more too.
So the processors probably share a core or a cache, which the guest cannot see. So I only cut the work. Where fresh memory is cheap, [a lower weight helps too](loading-priority.md#nice-19).

## The tenth delta

All nodes get the same deltas, so all reached a quarter of dead rows with the same one, and swept together. That publish was visible after 5.2 s, but returned after 12.9, and the next took 6.0.
The cores were idle for most of that wait, so it was presumably the one disk. Each sweep also read far more than it needed: a table's chunks lie among all the others', and the system read 8 MB ahead of each list of IDs.

| Option | Verdict |
|---|---|
| Longer pauses between steps | In a quick series a sweep is overdue two deltas later, and then all would run together again. |
| The leader gives out turns | A new protocol, for what nodes can do alone. |
| **Each node begins at its own share, of 15 to 30%** | **Chosen.** By calculation the mean node writes 15% more. The bound on the disk is set by the overdue third, and stays. |

## Each change by itself

[`store_cost.cc`](../experiments/online/store_cost.cc) sends deltas to stores that take turns. These are ms of CPU for a node and a delta, as the range of three alternated runs on busy cores.

| Change | Load | Before | After |
|---|---|---|---|
| **A delta notes the slots that it displaces,** so its base retires with no scan of the index | 550,000 rows, 5% | 6.8 to 9.4 | 3.4 to 4.8 |
| | 550,000 rows, 0.5% | 4.3 to 4.6 | 1.5 to 2.0 |
| | 2.5 million rows, 0.5% | 12.7 to 15.3 | 3.3 to 3.8 |
| A sweep says what it will read | 550,000 rows, 5% | 16 to 26, and 22.9 MB read | 24 to 28, and 13.6 MB |
| It reads rows past the page cache | The same | 21 to 27 | 17 to 20 |
| Upkeep groups chains before it sorts them, translates each shared layer once, and reviews nothing between a sweep's steps | 500 tables, 34 versions | 123 to 182 | 37 to 43 |
| Prefetching a short list's first IDs too; with the cost of the note | A seal, in all of those | 3.1 to 7.3 | No gain |

The note is only a list of candidates. The delta's own version is still asked about each slot, a checksum guards the list, and without a sound one the base is scanned as before.
A node also answers a router's question of what changed from it. In profiles at 60 x 3 that went from 0.35 core-seconds a version to under 0.1.

Three changes were not timed apart: the nodes' own shares, copying a message's numbers with no call of `memmove`, and a random rest before a client fetches the steady hot list.
Rankers that start together had fetched it together every 30 s, and then all rebuilt their caches in the same half second.

**What failed.** A router spends 18% of its busy time counting hot IDs, mostly waiting for memory. Prefetching four times as far ahead changed nothing, and was taken out.

## The same series afterwards

This build also has other work on the routers, and the machine was about a quarter faster.

| | On time, %: all; the worst cut-over | The slowest delta, s | p99, ms: calm; loaders busy; loaders faulting memory in |
|---|---|---|---|
| Before | 99.37; 98.6 | 12.9 to return | 10.2; 12.2; 11.5 |
| After | 99.93; 99.9 | Visible after 2.9, and all began on time | 4.8; 5.4; 7.7 |

The sweeps were spread over 20 s. Four and a half cores of other background work now add 0.6 ms to the p99. **What is left is fresh memory,** which is [this machine's price](cost-of-a-publish.md).

One full `kestrel` run at 15,000 requests/s, with all its faults, **failed in the rebuild's cut-over**:

| | Measured | The limit |
|---|---|---|
| On time, %: all; the three deltas; the rebuild | 99.28; 99.6, 99.05, 99.4; **98.0** | 99 |
| A request, ms: typical; the slowest 1% | 3.46; 10.9 | 0.12 |
| CPU a request, us | 1,049 | 249 |
| A delta, s until nodes have its bytes: half; 90%; the last | 1.7; 2.0; 2.1 | 0.09 |
| The rebuild, likewise | 8.9; 9.3; 9.4 | 1.75 |
| The slowest 1% that came in a publish, which took 35% of the time | 64% | |

Nearly every lookup in the 100 ms after the switch to the rebuild timed out. No fault fell there, and rankers, whose cores were 78% busy over the run, sent 2 to 4 ms late. It was not traced further.

## Five writers of 500 tables

[`many_tables.py`](../experiments/online/many_tables.py) repeats [that stream](many-writers.md#five-writers-of-500-tables) with an optimised build on idle cores. One run each:

| | Deltas a second: the first 20; the 61st to 80th | ms of CPU for each of the last: nodes; controllers |
|---|---|---|
| Before | 6.4; 3.5 | 464; 197 |
| After | 6.2; 4.1 | 370; 162 |

So the fall to 0.4 a second was mostly starvation on full cores, and it still happens there: 0.2 to 0.7 at a load of 200. The rest levels off once 32 versions are kept.
It is now mostly the catalog, which has a record for each table of each version, and which the leader encodes at every tick and each node decodes three times a delta. That stays open.

## The `online` workload

All runs had 60 rankers at 6,000 requests/s, and the pauses, but for the last, which had only its own faults. The caches' hits were 44.9 to 45.4% in all.

| Size; writers x rows a second | Seconds | Visible, ms: typical; p99 | Returned, typical | On time, % | Gate |
|---|---|---|---|---|---|
| 60 x 3; 1 x 100,000; before | 16 | **Falls behind**: 12 of 15, each taking 1.35 s | | 98.19 | Failed |
| The same, after the store's changes | 26 | 749; 1,145 | 935 | 99.78 | **Failed**, with 98.7% in three cut-overs. They share one episode, in which another program strayed onto the rankers' cores. |
| 8 x 3; 1 x 100,000 | 20 | 576; 685 | 717 | 99.90 | Passed |
| The same | 45 | 423; 623 | 544 | 99.98 | Passed |
| 8 x 3; 8 x 12,500 | 16 | **2,177; 2,503**: all 120 confirmed, 1.3 s behind | 2,288 | 96.2 | **Failed** |
| The same, when lookups cost a quarter less | 26 | 456; 986: all 200 confirmed, with no backlog | 590 | 99.77 | Passed |
| 8 x 3; 1 x 38,000, `--min-copies 2` | 40 | 415; 2,857 | 545, and at most **3,287** | 100 | Passed |

In the last, one node was killed and started 8 s later, one was wiped, and one was killed and started at once. There was no spare.

A stream's first ten deltas take fresh memory for their index pages, until versions begin to retire. In the run of 20 s, they took 310 to 400 ms to commit, and the others 135 to 196.

| A delta of 100,000 rows, ms from when it was due | 8 x 3: typical; p99 | 60 x 3 | The limit |
|---|---|---|---|
| Its draft is open | 32; 184 | 157; 461 | |
| Uploaded | 50; 218 | 200; 500 | |
| The first ranker has read it | 364; 562 | 689; 1,099 | 11 to 14 |
| Half have | 374; 568 | 701; 1,106 | 18 to 21 |
| 90% have | 388; 590 | 716; 1,121 | 33 to 37 |
| All have | 423; 623 | 749; 1,145 | 58 to 61 |
| The writer's call returns | 544; 733 | 935; 1,333 | 11 to 14 |

[The limit](a-short-grace.md#first-results) has no grace, which is 240 to 320 ms here.

**A ranker's CPU.** In two profiles, following a version of 100,000 rows took 1.8 and 2.8 ms. Everything that its upkeep thread did in that second took 4.9 and 8.2, which includes views and hot lists, and not the engine's share of the fill.
Following passes over the whole cache, however few rows changed. With eight versions a second that is about a core for 60 rankers, and probably why the slower run of eight writers failed.

## Thirty minutes

These ran at 8 x 3 with no faults, on eight cores that other work kept at a load of 80 to 350. **Both failed the gate, and their latency is no figure.** No answer was wrong, and no delta was refused.
The earlier build, with a million rows, starved and made 1,302 deltas. The later one had two million rows and 200 requests/s, and made all 1,799, though it was once 72 s behind.
Its caches hit 48.5%, against 48.2% in two calm minutes.

| MB, after minute | 3 | 9 | 15 | 21 | 27 | 30 |
|---|---|---|---|---|---|---|
| Nodes' memory | 1,673 | 1,649 | 1,445 | 1,745 | 1,754 | 1,752 |
| Routers' memory | 82 | 128 | 147 | 151 | 152 | 153 |
| Controllers' and etcd's | 113 | 200 | 276 | 328 | 340 | 349 |
| Nodes' disks | 766 | 778 | 829 | 798 | 804 | 790 |
| etcd's disks | 389 | 389 | 389 | 389 | 389 | 389 |

The control plane's rise slows to 2 MB a minute after 19 minutes, when [etcd's last writes](a-short-grace.md#the-control-planes-memory-levels-off) should have filled their room. A longer run was not made.
