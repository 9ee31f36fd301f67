# A measured pace for the gather

2027-01-09. Code: `src/store/pace_chooser.h`, `src/store/gather.cc`. The variants are in `experiments/gather-pace`.

## The problem

Few large nodes failed at rates where we expected them to have room. A profile on Zen 3 showed why: the gather took half of a node's time at 4 x 3, and two thirds at 1 x 3,
or 57 and 75 ns an ID. Its pace was fixed: bursts of 16 IDs for a call of up to 512, and an even pipeline 64 deep for a larger one.

## Method

In a running cluster, each call drew one of 56 variants and added its clock cycles to that variant's sum. A calm probe of 6 s then ranks them all under the same load.
Variants that differ in nothing important agree to about 2%. Each column is one probe. The Zen 5 runs had smaller tables, only a third of them in huge pages, and the one at 4 x 3 was void.

## Each variant

Cycles of the time-stamp counter for an ID. The old rule is in italics, and the best in bold. "Lagged" puts two bursts between an ID's steps, not one, and does not fetch the reply ahead.

| | Zen 3: `kestrel` | 4 x 3 | 1 x 3 | `flat` | 256 B | Zen 5: `kestrel` | 4 x 3 | 256 B |
|---|---|---|---|---|---|---|---|---|
| Even, 64 deep | 159 | *130* | *189* | 265 | 368 | 66 | *53* | 124 |
| Even, 32 deep, reply not fetched | 156 | 126 | 182 | 259 | 368 | **63** | **51** | **121** |
| Even, 16 deep | 154 | 124 | 184 | 260 | 355 | 73 | 60 | 122 |
| Bursts of 4 | 181 | 151 | 188 | 232 | 301 | 148 | 124 | 172 |
| Lagged | 148 | 122 | 164 | 213 | **298** | 100 | 85 | 131 |
| Bursts of 8 | 148 | 122 | 156 | 202 | 381 | 103 | 86 | 166 |
| Lagged | **145** | **118** | **153** | **199** | 383 | 73 | 60 | 130 |
| Bursts of 16 | *184* | 152 | 183 | *205* | *449* | *80* | 66 | *185* |
| Lagged | 184 | 154 | 181 | 205 | 436 | 65 | 53 | 144 |

Zen 3 slows down once a burst asks for more than about 24 cache lines. We take it that it drops the prefetches that it has no room for, but had no counters to check that.
Zen 5 wants as many in flight as it can get. In an earlier, void round, asking for each slot's first line before the others gained nothing.

## The choice

No fixed pace is good: each is over a quarter behind the best in some column. A table of processors would miss the effect of the workload, and the next processor.
So each thread tries four paces on one call in 32, and keeps the one with the lowest median. Fetching the reply ahead never paid, and is gone.

`81135bca` and the same with this change took turns on Zen 3, at 60 x 3, on new data. No run was void.

| | Before | After |
|---|---|---|
| `kestrel`, full runs at 11,500/s: nodes' CPU, us | 870; 822; 788 | 791; 714; 726 |
| On time, % | 94.58; 96.87; 99.26 | 98.03; 99.34; 99.32 |
| In the worst cut-over, %. **All six failed the gate.** | 92.08; 90.39; 97.90 | 98.08; 98.38; 98.16 |
| 256 B rows, calm probes at 5,000/s: nodes' CPU, us | 1,844; 1,826; 1,742 | 1,555; 1,436; 1,333 |

The finished form was not compared on Zen 5. A thread that serves models of very different rows has one pace for them all.

## Wrong guesses

- We had tried bursts of 32, found them slower, and concluded that 16 was right. Nobody tried fewer on Zen 3.
- We thought that a call's size decides between bursts and an even pace. The old rule picked the worse of the two in five of these eight columns.
