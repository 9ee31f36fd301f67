# The baseline

The tag `baseline` is commit `37fdb83`. It is the earliest commit that we measured and kept, a few minutes after the
first one that could publish, look up and check the main job with `sheaf-bench`.

`kestrel` at full size, 60 x 3, direct, plain text, on 28 processors of a shared AMD EPYC virtual machine; probes of 2.5 s
with the pauses. Two series, four minutes apart:

| Requests/s | On time | p50, ms | CPU a request, us |
|---|---|---|---|
| 26,000 | 99.9%, 99.5% | 6.5, 6.7 | 590, 579 |
| 32,000 | 99.8%, 96.0% | 6.3, 7.5 | 570, 656 |
| 38,000 | 98.8%, 40.6% | 5.1, late | 549, 642 |

It already had the shared queue and one call for each batch. It lacked the prefetching, the adaptive limit, the paced
catalogs and one replica for each engine. We have no full run of it; with unpaced catalogs, later commits failed the
gate's cut-over rule at 25,000 requests/s.

We also ran the baseline and `04b1141` alternately on a fresh 32-processor machine, each with its own harness, and with new
data for each run. The host was contended: the machine's processors waited for it for 1 to 19 s in the baseline's runs,
and for 20 to 55 s in the others, which were shorter.

| | The baseline | `04b1141` |
|---|---|---|
| Highest passing probe, direct, plain text, requests/s | 22,925, 14,235, 22,925 | 28,073, 27,013, 39,691 |
| CPU a request there, us | 602, 612, 578 | 590, 519, 560 |
| p99 at 1,000 requests/s through routers with TLS, ms | 8.7, 9.2, late | 5.7, 5.7, 5.3 |

The gain in rate, 1.2 times by the medians, is much less than on a quieter host. An earlier attempt, in which processors
waited for 134 to 328 s in each run, gave rates from 143 to 32,715 and said nothing. [Performance](../docs/reference/performance.md)
has today's figures.
