# Tracing a cut-over

2027-01-07. Code: `src/model/version_news.*`, `Directory::PlanFetch`, `TurnInRound` in `src/control/leader.cc`. The switches are in
`experiments/cut-over`.

## The problem

Full runs of `kestrel` passed only 65% of the probes' rate, and always failed in a delta's cut-over. We set each lookup's fate beside
a 1 kHz profile of every core, on one clock: 60 x 3, about 200 rankers, 10 + 2 + 12 cores of a Zen 5 virtual machine. The first run was at 17,100
requests/s, where probes passed 19,000. It was 97.1% on time, and its deltas 96.9 to 98.3%.

Other programs used the machine's other 8 processors, and the cost of a lookup drifted by 15% within a run. **Only large differences count.**

| Moment | Late lookups | What the profile showed |
|---|---|---|
| Upload and seal of the first delta | 6 | Loaders on 2 to 5 cores. A serving thread's wait for its core rose from 0.4 ms to 2.6 at p99, in the second delta. |
| The catalog that publishes it | 650 to 1,400 with the next row | 180 nodes spent 0.4 core-seconds in 0.1 s. Hedges then filled the routers. |
| Rankers fetch the view and refill | | 0.45 core-seconds in 0.3 s, on cores that were 82% busy |
| A router's pause | 110 to 300 | Each ranker takes its routers in turn, so each loses about one lookup. The hedge leaves after about 6 ms, too late. |
| A kill; an isolation | 0; 18 | |

## Choices

**Rankers prepare one by one, and switch together.** The first try only spread the view's fetch over 1.4 s, and let each ranker switch when
ready. That was no better: 250 to 1,100 were late over the spread, in six deltas. A router merges calls only within a version, so it made twice
as many and used its whole core. Nodes had two indexes in their caches, and spent a fifth more. Now a ranker waits until 1.5 s after it first heard of the
version. All hear within a few lookups of each other, so this needs no message. A busy client does not wait, and a server ends its grace
once nobody calls for the old version.

**The leader hands out each catalog in turns while the cluster is being read,** 2 ms a node and 0.4 s at most. [An earlier
pacer](cut-over-stalls.md) went by hosts, and its deletion brought this stall back. A lower priority is no cure, probably since a thread that has just woken
gets a turn whatever its weight, and these threads need little more than one. A round of 0.6 s left a delta visible after 5.9 to 6.6 s, too near its 8.

Small deltas at 17,500 requests/s in one run, three of each variant in rotation. The machine slowed in the later rounds. These are late lookups, outside the routers' pauses:

| | Whole cut-over | Within 0.3 s of the last switch |
|---|---|---|
| As before | 871, 312, 1,365 | 369, 128, 305 |
| Switching together | 1,234, 270, 1,825 | 357, 1, 41 |
| That, and catalog writers at nice 15 | 85, 646, 2,828 | 9, 487, 485 |
| That, and agents at nice 10 too | 91, 344, 1,522 | 0, 154, 354 |
| Switching together, and catalogs spread over 0.4 s | 4, 1,253, 1,205 | 0, 33, 60 |

**These counts do not separate the variants.** The choice rests on the timelines. In the first four variants a catalog still made a peak of 1.5 to 3 cores, with
the run's worst spans. With turns, and [catalogs sent as patches](catalog-changes.md), it takes about one core at most.

## Result

Every full run with both choices, and the probes of 2 s that followed it on the same cluster. They also have the smaller index and the patched catalogs and views, so
the gain is not these choices' alone. Two earlier full runs without the smaller index failed, at 20,700 and at 16,200, and both were already late in their calm seconds.

| Requests/s | On time | Cut-overs, % | Visible after, s | Probes |
|---|---|---|---|---|
| 16,500 | 99.94%: passed | 99.83, 100, 99.92, 99.98 | 3.3, 3.6, 10.7, 3.5 | Passed 21,945, the highest tried |
| 18,500, while the machine was slow | 95.0% | 98.4, 98.1, 90.2, 96.8 | 5.5, 5.6, 20.5, 4.9 | Passed 18,500; failed 20,535 |
| 21,000 | 99.51% | **98.79**, 99.64, 99.45, 99.71 | 4.6, 5.5, 16.4, 4.7 | Passed 23,310; failed 25,620 |

So a run at 90% of the probes' rate **still fails, narrowly,** in one cut-over. Three of its five worst spans were routers' pauses. `gusty` was not run.

The price is time: under quiet rankers a publish returns about 2 s later. An idle cluster waits for nothing.

## Not changed

- **The loaders' priority.** It was changed every 0.25 s through one rebuild. The median p90 was 8.3 ms at nice 15, 8.0 at nice 19 and 8.0 in the idle class, and
  9.3 at nice 19 with turns of 0.1 ms. That is too little to give up the guaranteed share for. Autogroups play no part, as a local cluster is one session.
- **A ranker that keeps to one router** lost a median of 163 lookups in a pause, against 214. It would load routers less evenly. So failing over still costs about
  a fifth of what a cut-over may lose.

## The floor

A delta's million rows are 0.2 GB on three replicas, by calculation about 0.2 core-seconds to send, check and store. The loaders took 13, of which 8.5 were faults on
[fresh memory](cost-of-a-publish.md), mostly for the copied index. The smaller index brought that to 5.8, with 3.1 in faults. The rebuild took 47, with 30 in faults,
and the publisher 6. That sets how soon a version is visible, and made few lookups late.

## Stalls that were the machine's

- **Memory that the kernel had never used.** It was started with `deferred_init=lazy`. In the first rebuild, about ten cores at a time stood in a lock for
  7 ms, several times a second, and 4% were late. A profile had 556 such gaps. Touching the machine's memory once ended them.
- **`kcompactd`** once held a ranker's core for seconds during a rebuild, and 10% were late. `kdamond` costs 100 to 300 lookups now and then.
- We took a router's long slow spells for a feedback between hedges. They were a compiler's configuration step, running on its core.

## Afterwards

Two hours later, on the same machine, `1e2cfda` [failed in a delta's cut-over at every rate from 12,000 up](earlier-figures.md#on-zen-5). That was not traced. In between came gathering on one replica, which
loads some pinned cores more than others, the hold for large caches, named models, and a split with one server core fewer. The page cache had also just been dropped, and this machine's host takes free memory back.
