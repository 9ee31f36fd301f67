# Why cut-overs were late

2027-01-10. Code: `LockHolder::Pause`, `ChangeBook::BeginStep`, `Bucket::Change`, `src/net/pem_reader.h`.

## The problem

Full runs of `kestrel` at 60 x 3 passed only three quarters of the probes' rate, and [94% of their misses came during a publish](where-the-time-goes-in-flights.md). We suspected the loaders, as we had four times before.

## Method

[`experiments/late-lookups`](../experiments/late-lookups) sets each lookup's fate beside a 1 kHz profile of every core, on one clock. We also recorded every switch and wake on two of the nodes' cores.
The runs had TLS, 140 rankers at 14,000 requests/s, and 10 + 2 + 12 cores of a Zen 5 virtual machine. Holding back was switched off, since refusals hid the causes.
Compilers filled the other 8 processors, and the cost of a lookup drifted by up to 30% within a run. **So only large differences count, and the counts of core-seconds.**

## What the trace showed

The first run was 98.2% on time. Its misses came in about ten episodes, and long stretches of loading had almost none.

| Seconds | What ran | A serving thread's wait for its core, ms: p99; p99.9 | Misses in 100 ms, at most |
|---|---|---|---|
| 3 to 9 | Nothing else | 1.0; 2.8 | About 10 |
| 35 to 41 | The rebuild's upload | 2.4; 4.9 | One span of 310, and otherwise under 60 |
| 50.5 to 52 | Its seal, on all nodes at once | 1.6; 3.2 | About 30 |
| 13 to 14.4 | Nodes comparing versions, and a long pause | 3.6; 7.2 | 910 |
| 23 to 24.4 | The same | 5.6; 14.1 | 690 |
| 32 to 33.3 | Handshakes after a router's pause | 4.3; 7.7 | 570 |
| 33.6 to 34.6 | A pause of 983 ms | | 1,040 |

**A pause of 50 ms lasted up to 983.** The benchmark waited until every thread of its victim had stopped, and a thread stops only when it next runs. A loader at nice 15 could wait long for that.
Meanwhile the benchmark's real-time thread read `/proc` every 100 us, and took most of a core from the 15 nodes that were pinned there. 87 of the 246 pauses lasted over 60 ms, almost all in publishes. So no probe ever met this.
It now waits only for the main thread, after which no thread runs the program's code. Tests still wait for all. Full runs from `0d975f8e` until this change understate Sheaf.

**After a large delta, each router asked all 180 nodes what had changed, for nothing.** One shard went first, to find out a delta that is too large to list. But it was allowed twice its share of the *narrowest* table's limit, which it met.
The others were then asked, and after 30 ms their replicas too, since a low-priority thread takes longer than that. Only the sum was too large. That cost nodes 2.7 core-seconds a delta, and filled the routers' cores with handshakes for 0.7 s.
Now one shard of each kind goes first, and the router multiplies their answers. It asks a second replica only after twice as long as those took. The nodes' `bulk` threads fell from 8.9 core-seconds a run to 2.1.

**After a router's pause, rankers took detours,** and their dials cost nodes 2.5 core-seconds. The rules for overload have changed since.

| Single runs at 14,000 requests/s | On time, % | Cut-overs, % | The rebuild is visible after, s |
|---|---|---|---|
| Before | 98.23 | 96.6, 98.2, 97.4, 99.6 | 24.4 |
| The first two mended; other programs strayed onto the cores | 98.25 | 99.5, 95.3, 99.0, 98.0 | 15.9 |
| That, with no detours | 99.83: passed | 99.9, 99.6, 99.7, 99.9 | 14.4 |

## Priorities are not the cause

We changed the nodes' threads every 0.2 s, in random order, through eleven deltas at 15,000 requests/s. These are medians over about 30 spans within publishes, in ms:

| | p50 | p99 |
|---|---|---|
| As it is | 4.1 | 10.0 |
| Loaders at nice 19; catalogs and handshakes at 15 | 4.1 | 9.9 |
| All of those in the idle class | 4.2 | 9.8 |
| Agents at nice 10 | 4.3 | 10.7 |
| Serving threads in turns of 0.3 ms | 3.9 | 10.3 |
| Serving threads that preempt nobody | 4.2 | 10.9 |

Even the idle class gains nothing, so all stay. ([That holds only where fresh memory is slow](loading-priority.md#nice-19).) The first eight deltas were 99.5 to 99.97% on time.
From the ninth on, rankers too were slow on their own cores, and the tenth took 24 s. All nodes were due to compact about then, but that run had no profile. [A later trace](lighter-versions.md#the-tenth-delta) bore that out.

## Less work

| Change | What it gains by itself |
|---|---|
| A new key skips the checked search if its own bucket has room and lacks its tag | A seal's ns a row, in `experiments/publish-cost/seal.cc` on one core: 35 to 26 |
| A bucket's code is updated without a branch. It had branched twice a row, on a parity. | 26 to 18. Deltas use it too. |
| Not kept: compiling that loop for AVX2 | 18 to 17 |
| A server reads its certificates on one lasting thread, and once for both its identities | It had started two threads a second, for 3.9 core-seconds a run over all nodes |
| A local cluster's etcd has two processors | It had taken 7 core-seconds a run |

## Confirmed only in part

The main line of that hour, with the newer rules for overload and holding back on, took turns with itself less every change of this entry and [the short grace](a-short-grace.md).
These are full runs at 10,000 requests/s on a fresh Zen 3 machine, with 9 + 2 + 13 cores and seeds 711 to 713. Probes of 2 s then passed 12,000 and failed 13,000. No answer was wrong.

| Seed | | On time, % | Cut-overs, % | Refused | The rebuild, s | Nodes; control, us a request |
|---|---|---|---|---|---|---|
| 711 | Without | 98.58 | 98.9, 96.8, 98.0, 94.7 | 2,118 | 11.0 | 852; 26 |
| | With | 99.11 | 97.6, 97.0, 98.6, 99.1 | 546 | 9.8 | 846; 24 |
| 712 | Without | 99.18 | 99.3, 95.2, 98.7, 99.2 | 1,406 | 8.8 | 791; 22 |
| | With | 99.13 | 99.5, 97.9, 98.2, 97.2 | 750 | 10.7 | 848; 26 |
| 713 | Without | 96.41 | 97.2, 93.2, 97.2, 83.1 | 9,075 | 11.7 | 913; 28 |
| | With; **void**, as the host withheld 0.56 cores | 92.12 | 86.4, 91.7, 96.9, 97.5 | 16,061 | 15.0 | 932; 29 |

**All six failed, so the gap is not closed there.** The worst cut-over was 2 to 3 points better in the two sound pairs. No gain in CPU shows through the drift, etcd's included.
Most of the worst spans began at a router's pause, which falls in every cut-over and in no probe of 2 s. The two routers used 1.5 to 1.7 of their two cores, so one cannot carry both's load.
A pause then cost 200 to 800 lookups in its first 100 ms, where a delta's cut-over may lose about 530. More cores or more routers were not tried.

## What is left

Core-seconds on the nodes' 12 cores in the passing run, before that last table, where serving took 365 of 720:

| | Core-seconds | |
|---|---|---|
| Faults on fresh memory | 25.6 | [This machine's price](cost-of-a-publish.md), and over half of the rebuild |
| The loaders' other work | 24.1 | Flat, once the index is out of it |
| Agents | 18.7 | A quarter is going to sleep and waking, with cold caches. Nothing else has over 7%. |
| etcd; the leader | 7.2; 5.4 | |
| Handshakes | 6.4 | About 0.5 for each publish |
| The publisher | 7.3 | |
| Reading the container's limits | 4.5 | Twice a second |
| Catalogs' files | 4.2 | |

- **The rebuild's 20 s bind next.** It needs about 43 core-seconds here, and 3.5 s in which the cores are not the limit. At 16,000 requests/s it took 21 s, while 0.2 to 0.9 cores stood idle.
  Faulting memory in ahead of the rows could use some of those. It was not built.
- **A router's pause** makes 60 to 250 lookups late on Zen 5, of the 900 that a delta's cut-over may lose.
