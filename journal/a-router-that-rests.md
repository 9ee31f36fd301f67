# A router that rests, and hedges with nowhere to go

2027-01-10. Code: `Admission::DepartureTime`, `Dialling::Advance`, `bench/ranker_processes.h`. The switches and the tool are `cycle.patch` and `take_turns.py` in `experiments/tuning`.

**A router's pause now costs under half as many lookups.** The survivor had doubled its own calls just when its load doubled.

## The problem

Full runs of `kestrel` failed in the cut-overs that hold a router's pause, [with a third of the cores idle](where-the-time-goes-after-tuning.md#what-stands-in-the-way). I took it that one router could not carry two routers' lookups.

## What a trace showed

I logged every departure of both routers, and every hedge that a ranker made or wanted to make, at 13,000 requests/s on Zen 5.

| The survivor | Cycle, ms | Lookups in each | Calls in each | Sending takes, ms |
|---|---|---|---|---|
| Before the pause | 2.0 | 10 to 18 | 30 | 0.55 |
| In it | 0.6 to 1.5 | 2 to 26 | 25 to 30 | 0.3 to 0.7 |

No lookup may wait for company for over a fifth of its time. A hedge has 4 or 5 ms left, so each one cut the cycle to under a millisecond. Near the peak, needless hedges did the same with no pause at all.

**A sixth of the hedges that rankers wanted to send to nodes had no replica to go to:** 12,286 of 74,896. There were none for the first 8 s, and a quarter by the end.
A process keeps links to a quarter of its limit on descriptors, which was 5,000, and all the benchmark's rankers were in one process. After a router's pause they dialled the wide shards, and idle links were closed to make up for that: the lanes' spare replicas.
The new links were wanted for 2 s, but stayed for 60, so the spares never came back.

## Options for the cycle

The local machine was too disturbed to tell them apart, in three runs. These are from a fresh Zen 3 machine: 60 x 3 with TLS, 110 rankers at 11,000 requests/s, 9 + 2 + 13 cores, and a router's pause every 1.9 s.
Variants took turns of 0.19 s inside one full run. Nothing was held back, and descriptors were ample. Each met only about six pauses.

| | CPU, us | p50; p99, ms | % missed: in all; in a pause |
|---|---|---|---|
| As it was | 1,625 | 4.4; 12.2 | 1.59; 14.5 |
| A fixed cycle of 3 ms | 1,534 | 4.9; 12.1 | 1.24; 12.1 |
| Of 4 ms | 1,538 | 5.5; 11.6 | 0.83; 6.7 |
| **At least 3 times as long as the last sending took** | 1,596 | 4.5; 10.6 | 0.46; 3.2 |
| 4.5 times | 1,571 | 5.2; 11.2 | 0.71; 5.9 |

The chosen rule costs a quiet router nothing, and follows the processor and the number of shards by itself. It never waits over four times its callers' patience, so those that offer none never wait.

On top of it, in a second run, none of these was clearly better:

| | CPU, us | p50; p99, ms | % missed: in all; in a pause |
|---|---|---|---|
| The rule alone | 1,560 | 4.4; 10.6 | 0.47; 6.6 |
| A beat of 3 ms for nodes and routers, in its place | 1,514 | 5.2; 11.3 | 0.69; 7.0 |
| Serving threads in `SCHED_BATCH` | 1,518 | 3.9; 11.8 | 0.90; 5.0 |
| A ranker never goes round two late routers | 1,552 | 4.3; 11.1 | 0.62; 4.9 |
| Nodes are hedged sooner | 1,530 | 4.3; 12.3 | 1.40; 8.7 |

## Links

A link that is no longer wanted now closes when the ration is full, and not only when it is exceeded. That has a test, and was not timed by itself.
The benchmark puts at most 32 rankers in a process, for Valkey too, since real rankers share no ration. **That part of any gain is the benchmark's.**

Single runs of plain `kestrel` on the same machine, at 11,000 requests/s. All failed the gate, and none was void.

| Descriptors | The rule | % on time; the worst cut-over | % missed in a router's pause |
|---|---|---|---|
| One ration | No | 98.81; 97.1 | 24.2 |
| Ample | No | 98.98; 97.6 | 13.0 |
| Ample | **Yes** | 99.47; 98.7 | 8.5 |
| Ample, with `SCHED_BATCH` | Yes | 99.13; 98.2 | 11.1 |
| A process for each ranker, with `SCHED_BATCH` | Yes | 98.66; 96.6 | 18.2 |

A process for each ranker cost 75 us more a request.

## All of the day's changes together

Full runs at 15,000 requests/s took turns on 24 Zen 5 cores, split 10 + 2 + 12, with TLS and new data in each round. Other work had the other eight. No answer was wrong. My filter dropped the line that calls a run void, so I do not know whether any was.
The newer build also has [lighter loaders](loading-priority.md#nice-19) and [cheaper retirements](lighter-versions.md). [The raw results](../bench/results/2027-01-10-abfc7bbb.txt) have the rest.

| % on time; the worst cut-over | Seed 931 | 932 | 933 |
|---|---|---|---|
| `1db5e176` | 97.86; 93.8 | 97.57; 94.0 | 98.85; 97.1 |
| `abfc7bbb` | 99.56; 98.5 | **99.86; 99.6: passed** | **99.78; 99.5: passed** |

No other rate was tried, and Valkey did not run there. On Zen 3, [the highest rate rose by one step at most](figures-at-0.3.0.md#the-headline), though the rankers had eight cores there, which was my choice from one run and may have been wrong.

## Wrong guesses

- That the survivor was short of time for its lookups. It was short of time for its cycles.
- That rankers with nowhere to hedge had gone round the routers, or changed lanes. Neither had happened once.
