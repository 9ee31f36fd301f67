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

We also ran the baseline and `870786a` alternately, three times each, on a fresh machine. The highest passing probes
were 143, 1,385 and 7,500 requests/s against 32,715, 824 and 14,679, with Valkey at 4,863, 3,670 and 3,591. That
machine's processors waited for their host for 134 to 328 s in each run of about a minute, so the figures say only
that a contended host ruins the tail, and ours more than Valkey's. [Performance](../docs/performance.md) has today's
figures.
