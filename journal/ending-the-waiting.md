# Ending the waiting: what the changes gain together

2027-01-08

## The problem

Full runs failed while cores were idle: lookups waited for routers, rankers switched versions apart, and clients refused their own lookups.
The changes to [holding back](holding-back.md), [other shapes](every-shape.md), [cold calls](cold-calls.md), the router and the cut-over have their own files.
Most were not timed alone, because the host withheld up to ten cores for much of the time. This file has their sum.

All runs are on 24 cores of a Zen 3 virtual machine, at 60 x 3 and in plain text unless a row says otherwise. None was void, and no answer was wrong.

## The sum

[The earlier figures](earlier-figures.md#the-latest-comparison) have the runs at 10,000 requests/s and with TLS. Beyond those:

| Run | Build | Result |
|---|---|---|
| Full, at 11,500, three times | `5bb0c4e` | All failed: 97.97, 95.03 and 95.61% on time. Misses peak 1 to 4 s after a publish begins, while rows are loaded. |
| Full, 4 x 3, at 16,000 | `a97f027` | Failed: 98.97% on time, at 878 us a request |
| A probe | `a97f027` | 12,990, at 1,540 us |

So cost is now the limit. Three times Valkey's rate leaves 990 us a request with every core full.

One search of probes each, at `2791a48`, on seeds that were chosen beforehand:

| Workload | Valkey | Sheaf | Ratio |
|---|---|---|---|
| `varied` 101 | 19,774 | 13,985 | 0.71 |
| 102 | 2,888 | 2,573 | 0.89 |
| 103 | 2,293 | 3,240 | 1.41 |
| 104 | 3,002 | None: etcd stalled in the rebalance | |
| 105 | 9,159 | None: the disk filled, with six workloads on it | |
| `gusty` | 2,888 | 5,143 | 1.78 |

Valkey had 35 rankers throughout, and Sheaf one for each 100 requests/s of Valkey's rate. That favours Valkey on seed 101, and Sheaf on 103 and `gusty`.

## Quantised rows

`kestrel --dim 128 --scale 0.25`, one search of probes each, at `1541c33`:

| Type | Requests/s | Over float16 | CPU a request, us |
|---|---|---|---|
| float16 | 4,366; and 4,862 in an earlier sitting | | 3,422 |
| int8 | 7,287 | 1.67 | 2,023 |
| int4 | 10,288 | 2.36 | 1,600 |

Taking each block of columns through all the bags did not close [the pooler's gap](quantised-rows.md). At 128 dimensions, in ns a row, Sheaf / PyTorch:

| Type | Bags of 1 | Of 10 | Of 100 |
|---|---|---|---|
| float16 | 19.7 / 12.6 | 12.3 / 8.4 | 8.1 / 7.1 |
| int8 | 20.9 / 15.0 | 11.4 / 8.7 | 10.9 / 8.8 |
| int4 | 22.0 / 20.0 | 12.8 / 15.2 | 11.5 / 15.1 |

## The gather's bursts

[A row's CRC](a-crc-for-each-row.md) cost far more than its instructions. A small call fetched 96 rows and then checked 96, so memory was probably idle during the checks.
Variants took turns in `time_gather`, on 24 cores at once. These are ns an ID in two runs, for calls of 400 IDs. All but the first column also had a leaner CRC, worth under 10 ns alone.

| Row | Bursts of 96 | 16 | 8 | 4 |
|---|---|---|---|---|
| 64 B | 109; 111 | 81; 82 | 68; 67 | 80; 84 |
| 136 B | 210; 139 | 176; 114 | 164; 96 | 147; 96 |
| 256 B | 230; 211 | 191; 163 | 168; 133 | 140; 110 |
| 1,024 B | 460; 407 | 419; 366 | 414; 359 | 404; 343 |
| Real nodes on Zen 5, 64 B: us a request, to about 8 | | -9 | +27 | +100 |

We would have taken 8 and 4. The last row shows that they lose in a real cluster on another processor, so bursts have 16 IDs, which loses on neither.

Wrong guesses: four chains of CRC side by side gained little or nothing, and neither did prefetching to the second cache. Bursts of 16 made calls of 4,000 IDs slower, so those keep their even pipeline.
The variants are in `experiments/gather-bursts`.
