# The figures of the first release

2027-01-07

These were the manual's figures at `d8e12f5`, taken with that commit's harness and against the targets of the time. They do not describe today's
product. The headline was for one busy client, which no ranker is, and the harness [has since been made stricter](a-fair-benchmark.md).
[Performance](../docs/reference/performance.md) has today's figures, with `d8e12f5` measured again beside them.

## Summary

On `kestrel`, with replicas pausing and dying and versions cutting over, Sheaf in direct mode passed the gate at **43,000 to
48,000 requests/s on 24 cores of one machine, 4.8 to 5.6 times Valkey's calm rate**. On an older machine it reached only **2.8 to 3.2
times**. No answer in any run was wrong.

| Max rate, over Valkey's | Machine | Median (range of 3 rounds) | Target |
|---|---|---|---|
| `kestrel` | Zen 5 | 4.9 (4.8 to 5.6) | 5: **missed** by 2% |
| `kestrel` | Zen 4 | 2.9 (2.8 to 3.2) | 5: **missed** |
| `flat` | Zen 4 | 3.0 (2.8 to 3.0) | 4: **missed** |
| `storm` | Zen 4 | 3.5 (3.3 to 4.2) | 4: **missed** |
| `kestrel`, 256 B rows; two rounds with `--load-anywhere` | Zen 5 | 2.8 (2.0 to 3.2) | 3: **missed** |
| `kestrel`, quiet rankers through routers | Zen 5 | 1.2 (0.9 to 2.1) | 4: **missed** |
| With TLS, over Sheaf's plain rate | Zen 4 | 78% (73 to 86%) | 75%: met, but for one round |

The targets for [the tail, the cache, overload](#tail-cache-and-overload), [memory and publishing](#memory-and-publishing) are met.

## Setup

Everything ran over loopback, on 24 of the 32 processors of an AMD EPYC virtual machine. The hosts were shared. On the Zen 5
machine, a request's CPU moved between 200 and 380 us within half an hour, so compare only within a round.

Sheaf has 60 shards x 3 replicas, and plain text unless a row says TLS. Its one busy client has 12 cores. Valkey has 20
servers and 4 client cores, [the best settings that we found](peer-clients.md), and no replicas, faults or
publishes. [The benchmark](../bench/method.md) defines the gate. A *full run* lasts 60 s, and for Sheaf has all the trouble. A
*probe* lasts 2 s, has only the pauses, and is optimistic. Each ratio is of Sheaf's best full run to Valkey's best probe in the same round.

Runs have the read path of `acb8028` unless they say otherwise; [the later changes](a-slow-network.md) were not measured against Valkey.
Those on Zen 4 had new data in each round. Two failed runs are left out, because they ran at the
same time and filled the disk. A build and tests ran on seven other processors during the third `headline` round on Zen 5, which has the
lowest Valkey rate and the best ratio, and during the second publishing run.

```sh
sheaf-bench generate kestrel kestrel
taskset -c 0-23 sheaf-bench run kestrel --direct --insecure --rate 46000    # one full run
taskset -c 0-23 bench/compare.py kestrel out --rounds 1 --systems valkey sheaf-direct --cases CASE   # one round
```

## Max rates

In requests/s. *Failed* is the lowest rate that did.

| `CASE` | Machine | Valkey | Sheaf passed | Its share on time, worst cut-over, p99 | Failed | CPU a request, us: Sheaf, Valkey |
|---|---|---|---|---|---|---|
| `headline` | Zen 5 | 9,526 | 46,191 | 99.95%, 99.96%, 6.7 ms | 49,425 | 273, 1,672 |
| | | 8,820 | 43,169 | 99.95%, 99.99%, 7.1 ms | 46,191 | 301, 1,994 |
| | | 8,494 | 47,808 | 99.89%, 99.24%, 8.1 ms | 52,914 | 318, 2,027 |
| `headline` | Zen 4 | 8,820 | 27,811 | 99.97%, 99.98%, 6.8 ms | 30,782 | 488, 2,070 |
| | | 9,166 | 25,600 | 99.95%, 99.76%, 7.4 ms | 28,335 | 513, 2,034 |
| | | 8,820 | 25,600 | 99.93%, 99.86%, 6.7 ms | 28,335 | 451, 2,050 |
| `tls`, in the same rounds | Zen 4 | | 20,273 | 99.98%, 99.96%, 8.1 ms | 21,692 | 715 |
| | | | 19,968 | 99.70%, 99.77%, 9.6 ms | 22,101 | 764 |
| | | | 22,101 | 99.98%, 99.95%, 7.6 ms | 23,648 | 652 |
| `flat` | Zen 4 | 9,180 | 27,820 | 99.99%, 99.98%, 6.5 ms | 30,792 | 488, 2,047 |
| | | 9,180 | 27,820 | 99.93%, 99.11%, 7.1 ms | 30,792 | 493, 2,048 |
| | | 8,833 | 24,299 | 99.99%, 99.98%, 6.7 ms | 26,000 | 509, 2,012 |
| `storm` | Zen 4 | 9,915 | 33,170 | 99.98%, 99.95%, 7.4 ms | 36,713 | 472, 1,704 |
| | | 9,540 | 33,170 | 99.99%, 99.98%, 6.7 ms | 36,713 | 430, 1,797 |
| | | 8,833 | 36,713 | 99.83%, 99.32%, 8.6 ms | 42,750 | 424, 1,796 |
| `wide`, with `--client-cores 10` | Zen 5 | 5,144 | 10,172 | 99.95%, 99.96%, 6.1 ms | 10,977 | 1,292, 2,777 |
| The same, and `--load-anywhere` | | 3,743 | 10,564 | 99.97%, 99.94%, 7.2 ms | 11,399 | 1,345, 3,716 |
| | | 3,890 | 12,511 | 99.96%, 99.71%, 7.1 ms | 14,568 | 1,211, 3,154 |
| `quiet` | Zen 5 | 7,638 | 16,000 | 99.78%, 99.41%, 8.3 ms | 17,120 | 954, 2,156 |
| | | 7,638 | 6,556 | 99.93%, 99.32%, 6.1 ms | 7,142 | 1,780, 2,484 |
| | | 7,638 | 9,523 | 99.76%, 99.44%, 7.4 ms | 10,540 | 1,346, 2,523 |

In the `headline` passes, deltas reached the client within 2 s, and the rebuild within 10 s. In the Zen 5 host's quietest minutes,
`ed7d9ed` passed full runs at 72,000, 76,000 and 82,000, and failed one at 72,000. Valkey's probe ten minutes earlier gave 14,693.

### Why they miss

- **Direct mode.** Runs fail from about two thirds busy, in [episodes in which a few cores saturate](uneven-cores.md). The cost is
  [memory traffic for each row](cost-of-a-row.md): the gather is a sixth of the profile, the kernel's copy out of the socket
  7%, and the copy to the caller 5%. The older machine costs Sheaf 60% more CPU, and Valkey hardly any.
  [Larger batches](batching.md) and [fewer calls](placement-planner.md) helped a little.
  [Sharing a batch among threads](sharing-a-batch.md), [sending without a copy](cost-of-a-row.md#tried),
  [earlier hedges](replica-choice-and-hedging.md#hedging-the-stragglers) and [other gathers](gather-limits.md) did not.
- **256 B rows.** Every failure had over 99.8% on time, and a rebuild that took 20.004 to 29 s, against a limit of 20. It
  [needs 15 GB of fresh memory, and writes 19 GB to one disk](cost-of-a-publish.md).
- **Quiet rankers.** [The answer crosses the kernel twice](routers-or-direct.md#later), and each router calls its shards about once a
  millisecond at any rate. So the eight server cores are 70% busy even at 7,000 requests/s, and have little left for a publish. Every failed run
  missed in a cut-over, during which [a router also pauses](a-paused-router.md).

### Beside the baseline, no cache and memcached

The best probes of `kestrel` with a busy client, on Zen 4, in the rounds of `headline` (`CASE` is `probes`). memcached ran in those of `flat`.

| | Flags | Requests/s | CPU a request, us | Wire bytes a request |
|---|---|---|---|---|
| Sheaf | `--direct` | 28,881, 33,687, 33,687 | 392 to 486 | 201 KB |
| With the cache off | `--direct --no-cache` | 30,880, 28,592, 29,714 | 472 to 496 | 242 KB |
| Through routers | | 17,682, 15,159, 15,159 | 934 to 1,073 | 500 KB |
| [The `baseline` commit](baseline.md) | `--direct` | 13,252, 13,542, 13,839 | 610 to 658 | 201 KB |
| memcached | `--backend memcached` | 7,273, 6,998, 6,734 | 2,481 to 2,557 | |

## At 1,000 requests/s

Full runs of `kestrel` with TLS at `4f28946`, on 32 cores of a Zen 3 virtual machine: `sheaf-bench run kestrel --rate 1000`. `--delay-ms 1`
delays each packet, so a lookup through a router gains 4 ms. The delay runs on six of the cores, and does the receivers' TCP work there.

| Mode | Added | Gate | On time | Worst cut-over | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| Routers | | Passed | 100% | 100% | 2.0 | 5.0 |
| Direct | | Passed | 100% | 100% | 1.3 | 3.6 |
| Routers | `--delay-ms 1` | Passed 3 of 3 | 99.88 to 99.93% | 99.51 to 99.71% | 6.2 to 6.3 | 9.4 to 9.6 |
| Direct | `--delay-ms 1` | Passed 3 of 3 | 99.92 to 99.99% | 99.38 to 100% | 3.7 to 3.8 | 6.5 to 6.9 |
| Routers | `--no-defences` | Failed, as it should | 96.02% | 94.18% | 2.3 | Late |

**The gate needs a host that gives the machine its processors.** These runs had `stolen_cores` of 0.13 at most. In
[three more series](a-slow-network.md#results) of nearly the same code, all 12 delayed runs with that little stolen passed, and all 10
with 0.39 or more failed. A run with no delay failed too, with 5.9 stolen. At `5bcb459`, the five delayed runs with at most 0.05 stolen passed,
and the two with 0.36 or more failed. [Earlier commits](quiet-clients-overload.md#the-gate) also missed one cut-over at 0.02, and one with no delay at 0.18.

## Tail, cache and overload

Direct mode on Zen 5; the range of three rounds.

| `CASE` | | Measured | Target |
|---|---|---|---|
| `half` | p99 at about 23,000 requests/s, a full run over 15 s of `--calm` | 5.6 to 5.7 ms, 0.93 to 1.14 x | 1.5 x |
| `half` | p99.9 and hedges in that full run | 7.7 to 8.1 ms; 0.10 to 0.11% of calls | 12 ms; 3% |
| `half` | Cache hit share in the worst 100 ms of a cut-over | 29.75 to 29.77%, against 29.82% | 90% of steady |
| `balance` | Busiest shard on `storm`, in the worst second from 2 s after a jump | 1.17 to 1.19 x the mean; 1.29 to 1.35 x in any second | 1.5 x |
| `balance` | The same with `--no-cache` | 1.9 to 2.1 x, since a batch asks for a repeated ID once | 8 x without any defence |
| `overload` | On-time answers while about 90,000 requests/s are offered | 56,000 to 67,000 a second; normal at once afterwards | 80% of the max; 1 s |

## Memory and publishing

Two runs of `bench/publishing.py kestrel --insecure`, on an idle cluster on Zen 5, with d8e12f5. Today's layout
[takes more memory](../src/store/README.md#memory), and misses the first two targets at 64 B a row.

| | Measured | Target |
|---|---|---|
| The nodes' memory for one version, over their row bytes | 1.21 in both | 1.35 |
| A retained 5% delta | 5.6% more in both | 15% |
| The nodes' CPU for a lookup after 24 deltas | 1.02 and 1.05 x | 1.1 x |
| Memory from the 4th delta to the 24th, with those of the last 10 s retained | 6.6 to 7.7 GB; 5.5 GB at rest, against 4.9 GB fresh | Level |
| Disk from the 4th delta to the 24th | 5.2 to 9.3 GB, between compactions; 4.3 GB fresh | Level |
| Publishing 20 million rows | 3.6 and 3.7 s, 1.72 and 1.96 x the disk's time | 2 x |
| A 5% delta | 0.38 to 0.71 s; typically 0.14 and 0.15 of that. Just after many lookups, [clients get 0.6 s more](../docs/internals/control-plane.md#cut-overs) to move over. | A fifth |
| The publisher's memory | 112 and 117 MB for 20 million rows, and 104 to 121 MB for a million | Does not grow with the table |

## Interfaces

At 4,000 IDs, a blocking lookup with NumPy arrays takes 2% to 5% longer than one from C++, and 9% to 12% more of the
caller's CPU time. Each cell gives the median time of a lookup, then the calling process's CPU time, mostly as multiples
of C++'s.

| Interface | 10 IDs, 1 table | 4,000 IDs, 40 tables | 100,000 IDs, 40 tables |
|---|---|---|---|
| C++ | 117 µs; 61 µs | 566 µs; 150 µs | 9,652 µs; 3,050 µs |
| C | 0.97 x; 0.98 x | 1.00 x; 0.99 x | 1.01 x; 1.01 x |
| Python, dict of arrays | 1.02 x; 1.08 x | 1.02 x; 1.09 x | 0.92 x; 0.81 x |
| Python, `Jagged` | 1.11 x; 1.16 x | 1.05 x; 1.11 x | 0.92 x; 0.80 x |
| Python, dict, then each `result[table]` | 1.14 x; 1.21 x | 1.02 x; 1.12 x | 0.91 x; 0.84 x |
| Python, asyncio | 1.27 x; 1.46 x | 1.05 x; 1.26 x | 0.93 x; 0.86 x |
| Python, dict of tensors, `tensor()` | 1.23 x; 1.36 x | 1.21 x; 1.67 x | 0.97 x; 0.91 x |
| [gRPC](../docs/use/grpc.md), from grpcio | 3.4 x; 4.2 x | 2.4 x; 4.3 x | 3.1 x; 3.1 x |
| `sheaf lookup --json`, a whole process | 15 ms; 14 ms | 24 ms; 21 ms | 214 ms; 173 ms |

- asyncio adds about 20 µs of CPU time to a lookup, for the turns of its loop.
- PyTorch adds about 2 µs for each table, to convert a tensor in and a tensor out. A `Jagged` converts its IDs only once.
- Large lookups cost less than C++'s, because Python views a router's reply where C++ copies it to the caller's buffer.

`make time-interfaces` makes one lookup at a time through one router, with TLS, on 8 shards x 3 replicas with 64-byte
rows. A Python lookup includes taking every table's array, by default with `values()`. The interfaces take turns for 21
rounds, and a run gives the median of the rounds' ratios. The table has the median of three runs, with the caller and
the cluster on 4 cores of an AMD EPYC virtual machine whose other cores were busy. At 4,000 IDs, single runs of the
three blocking NumPy forms ranged from 1.00 to 1.07 x in time, and from 1.08 to 1.18 x in CPU time.

## Formats

The format makes little difference. These are the times from starting a publish to getting its version, for one table of
16 x float32 with random IDs and the files in the page cache.

| From | 1,000 rows | 2,000,000 rows (144 MB) |
|---|---|---|
| `sheaf publish`, `.npy` | 0.17 s (0.13 to 0.18) | 0.67 s (0.50 to 0.77) |
| `sheaf publish`, column-major `.npy` | 0.17 s (0.16 to 0.18) | 0.73 s (0.49 to 0.83) |
| `sheaf publish`, safetensors | 0.16 s (0.16 to 0.18) | 0.70 s (0.54 to 0.74) |
| `sheaf publish`, HugeCTR | 0.15 s (0.13 to 0.18) | 0.64 s (0.57 to 0.67) |
| Python, `.npy` files | 0.17 s (0.15 to 0.17) | 0.57 s (0.45 to 0.80) |
| Python, NumPy arrays | 0.16 s (0.14 to 0.17) | 0.58 s (0.45 to 0.59) |
| Python, PyTorch tensors | 0.17 s (0.15 to 0.19) | 0.66 s (0.60 to 0.66) |
| Python, Parquet | 0.18 s (0.17 to 0.20) | 0.76 s (0.62 to 1.03) |

`make time-interfaces` measures them, on the same cluster and 4 cores as [the lookups](#interfaces). The ways take turns
for three rounds, and a run gives their median. The table has the median and range of three runs.

## The control plane

A publish of 40 tables of 1,000 rows, from the command's start to its exit, with TLS and no routers. It was measured
before the catalog had witnesses. All processes ran on one 32-core AMD EPYC virtual machine that was also compiling. Times are medians, with the range, of 10 publishes,
5 rollbacks, and 3 of each fault.

| | 60 x 3 | 180 x 3 |
|---|---|---|
| Publish | 0.53 s (0.42 to 0.67) | 1.07 s (0.96 to 1.25) |
| Rollback | 0.25 s (0.21 to 0.29) | 0.63 s (0.52 to 0.96) |
| Publish, 3 s after a replica is killed | 0.40 s (0.36 to 0.42) | 1.03 s (1.01 to 1.07) |
| Publish, just after a replica is killed | 1.40 s (1.40 to 1.42) | 2.28 s (2.22 to 2.42) |
| Publish, just after the leader is killed | 3.13 s (2.96 to 3.51) | 3.62 s (3.36 to 3.75) |
| The leader's CPU time for a publish | 0.10 s | 0.41 s |
| The leader when idle | 1.2% of a core | 3.1% of a core |

```sh
python experiments/control-plane/measure.py build/release/sheaf scratch 180
```
