# A run at full size

2027-01-07. Code: `bench/machines`, `src/writer/shard_upload.h`. The figures are [below](#the-figures), and
`bench/results/2027-01-07-machines-*.txt` has every report.

## Fitting it on the machines

The machines had 4 GiB a core and 24 GB of free disk. A laned shard takes 6.6 GB, so three nodes leave no room for a second plan, and a rebalance was out. We published
2 million rows of the same tables, showed the routers 6 s of traffic, and let the full publish take its plan from that sample. It chose what `sheaf plan --shape` had: 3 lanes
of 30, and 90 wide shards. For the same reason a rollback stood in for the rebuild.

The rehearsal had a tenth of the rows on 18 x 3, so its shards had the full size. It predicted memory to within 1%, and neither of the two faults below.

| | 18 x 3, 9 writers, `d379683` | 180 x 3, 90 writers, `2fe122c` with the mend below |
|---|---|---|
| The full publish | 102 s | 243 s |
| A delta of 5% | 8 to 10 s | 16 to 19 s |
| On time at 100 ms in the worst cut-over | 98.4% | 52% |

## What broke: many writers lost every copy of a shard

The first full publish uploaded for 176 s and then failed: "shard 0 has 0 durable replicas". Each writer decides alone which replica to leave behind, and a
replica that lacks one part has nothing. The network was saturated, so each writer found other replicas slow. The 90 made 3,114 such decisions about 231 of the 540 nodes:

| Rule | Times |
|---|---|
| [It held up the others for 2 s](upload-pipeline.md#a-replica-that-is-only-slow) | 2,737 |
| It was 10 s behind | 354 |
| It was silent | 23 |

The first rule was newer than the rehearsal's commit, which we should have rehearsed again. But the other two did not fire in the rehearsal at all.

| Option | |
|---|---|
| Ask the leader, which lets one replica of a shard go and tells all writers | Right for every case. It needs a new message and state that outlasts a leader. Not built. |
| In a draft of several parts, leave only a replica that has stopped: silent for 5 s, or 30 s behind | **Chosen.** All writers see the same replica stop, and no protocol changes. A slow replica sets the pace. |

On the same machines the second try uploaded for 210 s. Writers left a replica 15 times, all six nodes of two slow machines, and none in the three deltas. Two such machines in one shard would still have delayed or failed it.

Those six nodes then gave an unplanned test. The commit waited 30 s for stand-ins and settled for two copies. Their repairs ran on through three deltas and the rollback, and ended within 280 s.

## What broke: uploads crowd out lookups

**This is not mended.** For the 10 s of each delta's upload, over 95% of lookups missed 100 ms in most seconds, and clients refused most of those themselves. Outside the uploads 99.90% were on time, also
through each seal, commit and switch of version, and the rollback.

Writers send as fast as they can. Here they ran on the wide shards' machines, each sending about 170 MB/s through a tunnel in user space, while the machines' cores were 13% busy over the run. So we blame queues in the network,
but did not test that. The rehearsal had the same layout, with a tenth of the connections. Next we would put the writers on machines of their own, and then have nodes delay their acknowledgements while they serve lookups.

## Left open

- **A repair moves 28 to 60 MB/s a copy here**, though 200 MiB/s is allowed. It asks for 1 MiB, waits for it, stores it, and only then asks again, so a slow round trip sets the pace. None of the receiver's threads was half busy.
- **The leader parks copies on a spare without counting its memory.** It gave each of three spares several shards of 6.6 GB under a limit of 9 GiB. They refused all but one, and nothing was lost.
- **Compactions filled the disks of eight nodes**, which had 1.2 times their rows, against the documented 2.3. Each gave up the compaction and served on.
- **A call cost a node about 0.15 ms**, where the sizing model has 0.06. Idle laned machines used 0.022 cores, which the manual's figures leave out.
- The driver read memory too early in a step that only loads, so it no longer does. The first version's memory was not recorded at full size.

## The stand-in again

At `fa86fe0` we repeated [the series at 12 ms](mixed-path-on-separate-machines.md) on 108 fresh machines, with the same rule for screening. **The target was missed, by more than before.** The hosts were busier:
the bare network had 91 to 98% on time, against 93 to 99.5% then. Screening did not help, since machines that lost under 1% of their time in it lost up to 28% minutes later.

| Machines | On time | Refused | Other misses | p50, ms | Bare: on time | Misses, over the bare network's |
|---|---|---|---|---|---|---|
| Unscreened | 91.7% | 4,688 | 1,325 | 6.2 | 96.6% | 2.5 |
| Screened | 83.6% | 8,444 | 3,296 | 7.3 | 97.7%; 91.1% | 2.9 |

A probe at 2,400 requests/s had 81.6% on time.

**What broke: a client still held back on an idle cluster.** Refusals were 78% and 72% of the misses in the two full runs, while the servers' machines were at most 27% busy. They came from
the rankers with the slowest networks. One had 88% on time over bare TCP, with a median of 8.1 ms. In Sheaf it refused a growing share for 25 s, reached the floor of one in ten, and stayed there: 4,599 refusals against 133 other misses.

`083e547` judges a queue against the usual latency, and that was not enough. By our reading of `calls/throttle.h`, the usual latency starts from zero, learns over 128 answers, and is frozen while the client holds back. A client that begins
early therefore aims at 60% of the deadline, 7.2 ms, which no shedding can reach here. Each late answer also renews the 30 s after which it would stop. A unit test with such a client confirmed the reading: it refused 2,695 of 3,000 lookups long after one stall. The usual latency is now a plain mean from the first answer, and it refuses none. The overload simulation still passes.

Of the lookups that were sent, 98.0% and 94.8% were on time, which is within the bare network's range. That flatters Sheaf, since the slowest rankers sent the fewest.

**The first plan now has lanes**, so the default path had 89 to 90% on time before any rebalance, where it had 8 to 16%.

A small delta took 3.1 to 3.3 s to publish, against 1.1 to 1.4 s in the earlier series. We did not look into that.

## After the mend

`f37b9fc` has that plain mean. We took the same steps on 108 fresh machines, and ran `fa86fe0` once between as a control. These are all the full runs, in order, of about 72,000 requests each.
The last three had the same machines. `bench/results/2027-01-07-machines-throttle.txt` has the reports.

| Commit | Machines | On time | Refused | Other misses | Worst ranker | Worst cut-over | Bare: on time, before and after |
|---|---|---|---|---|---|---|---|
| `f37b9fc` | Unscreened | 92.94% | 390 | 4,732 | 82% | 89.1% | 89.93%; 95.11% |
| `f37b9fc` | Screened | 97.09% | 531 | 1,564 | 89% | 97.8% | 98.96%; 99.01% |
| `fa86fe0` | Screened | 98.36% | 272 | 909 | 94% | 98.1% | 99.01%; 99.11% |
| `f37b9fc` | Screened | 98.84% | 34 | 806 | 98% | 98.4% | 99.11%; 94.34% |

**No client stayed at the floor, but every run still failed the gate.** Refusals were 8%, 25% and 4% of the misses at `f37b9fc`, against 78% and 72% before, when the worst rankers had 22% and 13% on time.

**The control does not show a gain.** On the calm, screened machines the old code did not stick either, and its run fell between the two new ones. The evidence for the mend is the unit test and the first row:
there the bare network was worse than beside the run that had 91.7%, and clients refused a twelfth as many lookups. We should have run the control on those machines. That row's share on time hardly rose, since its other misses were 3.6 times as many.

**Most refusals on the screened machines came from one ranker**: 528, 264 and 34. In each run it had one spell, of 7 s, 6 s and the last second, in which its generator also failed to send some requests. It recovered from the first two.
Its host took 28% of its time in the last bare probe, where one ranker had 44% on time and the other eleven over 96%. So we blame that host, but we did not record stolen time by the second.

The probes of 4 s before each rebalance had 96.9%, 98.5%, 98.5% and 97.0% on time, with 43, 0, 0 and 42 refusals. Small deltas again took 3.1 to 3.4 s to publish. We did not repeat the runs at 25 ms.

## The figures

These are AMD EPYC virtual machines on shared hosts, in three zones, and they can differ in speed by a factor of two. Their traffic goes through
tunnels in user space, with an MTU of 60,000 and a round trip of 2 ms or more. That is far slower than a data centre's network, and it stalls every 2 s.

Every run has TLS and default clients, at 100 requests/s each. Each row is one run. Every answer was checked, and none was wrong.
[The driver](../bench/README.md#separate-machines) repeats them, and `bench/results` has the reports.

### Full size

All 2.4 billion rows of `kestrel`, at 256 B, ran as 180 x 3 on 212 machines at `2fe122c`, with the upload rule of `2a7b1b0`. Each of 180 machines had 6 or 7 cores and three nodes.
The plan had [3 lanes of 30 shards](../docs/reference/placement.md), and 90 wide ones, whose machines also ran the 90 writers. The deadline was 100 ms, since an answer has 1 MB.

| | |
|---|---|
| The full publish | 243 s, for 3 TB. Two slow machines were left behind, and caught up within 5 minutes. |
| A delta of 5% reaches every ranker | In 16 to 18 s, of which 10 s is the upload |
| A rollback does | In 2.3 s |
| On time through three deltas and the rollback, at 1,200 requests/s | **79%**: 29% during the uploads, and 99.9% outside them |
| A destroyed machine, at 2,400 requests/s | 99.97% on time; p50 15 ms and p99 58 ms. Three copies again after 287 s, of which 60 s is `replace_after_s`. |
| Memory after the deltas | 3.6 TB: typically 7.5 GB on a laned node, and 5.8 GB on a wide one. A router has 0.3 GB. |

The rebuild, the rebalance and the benchmark's pauses were not run at this size. [The journal](a-run-at-full-size.md) says what broke.

### The stand-in

`kestrel` at `--scale 0.1` ran as 60 x 3 on 79 machines, or 91 above 1,200 requests/s. Sixty had 2 cores and three nodes each. A *full run* has all of
[the benchmark's trouble](../bench/method.md#the-standard-workloads), and a *probe* of 6 s only the pauses. Except in the first run, the machines were those of 108 that lost least time to their hosts.
The *bare network* is `experiments/bare-network`, which sends the same messages over plain TCP with no trouble, just before or after.

These are full runs at `f37b9fc`, at 12 ms and 1,200 requests/s. **All three failed the gate.**

| On time | Refused by the client | Other misses | p50, ms | Bare: on time, before and after |
|---|---|---|---|---|
| 92.9% | 0.54% | 6.5% | 6.9 | 89.9%; 95.1% |
| 97.1% | 0.74% | 2.2% | 5.7 | 99.0%; 99.0% |
| 98.8% | 0.05% | 1.1% | 5.7 | 99.1%; 94.3% |

That is 0.9, 2.9 and 0.4 times the bare network's mean misses, where the aim is 1.5. The last is 1.3 against the better of its two. Clients still [hold back](../docs/internals/read-policy.md#overload) a few
lookups while the servers are idle; [the journal](a-run-at-full-size.md#after-the-mend) has the details. On such a network, **allow a deadline of about four times the median latency**.

These ran at `fa86fe0`, with a deadline of 25 ms:

| Requests/s | Run | Gate | On time | p50, ms |
|---|---|---|---|---|
| **2,400** | Full | Passed | 99.88% | 7.1 |
| 4,800 | Probe | Failed | 98.0% | 8.8 |
| 9,600 | Probe | Failed | 87.8% | 12.1 |

At 25 ms and 1,440 requests/s, a machine was cut off, and then its zone's servers, without the leader. The worst 2 s of the second cut had 99.4% on time, and both probes passed. Each ended 3.6 s after its cut.

Four times the machines, 2,500 rankers, lost packets, a lasting loss of a zone and the promises on separate machines were measured [only at `d8e12f5`](scaling-at-d8e12f5.md), which had another read path.

## Sizing for 250,000 requests/s

**This is an extrapolation, 100 times beyond the rate of the full-size run.** It counts CPU, memory and bytes, and does not show that such a cluster would pass the gate.
[`sheaf plan`](../docs/operate/operations.md#size-a-cluster) gives the memory and bytes for your own tables.

Take the full-size cluster. A request makes 30 calls to its lane, and one to a router, which makes 16. The model has 0.8 ms for a request's rows, 0.06 ms for a call to a node,
and 0.035 ms for a request or a call in a router. Those are [fitted](mixed-path-on-separate-machines.md#the-highest-rate) to the stand-in at 12,000 requests/s. It counts no cache and no merging.

| CPU | Model, ms a request | Full-size run at 2,400 requests/s, less idle work | Busy cores at 250,000, by each |
|---|---|---|---|
| Laned nodes | 2.6 | 5.1 | 650 to 1,300 |
| Wide nodes | 1.0 | 2.4 | 250 to 600 |
| Routers | 0.6 | 0.86 | 150 to 215 |

**The run cost 1.4 to 2.4 times the model.** Its nodes were nearly idle, and calls get cheaper as the rate grows, so we expect the truth to lie between. These machines take the higher figure, and are
at most 60% busy with one zone of three lost.

| | Machines | Traffic and memory of each |
|---|---|---|
| Laned nodes | 90 with 36 cores, and three nodes at `threads = 11` | 23 Gbit/s, or 35 with a zone lost. 22 GB with deltas, as measured. Allow 64 GB of memory and 90 GB of disk, for a rebuild. |
| Wide nodes | 90 with 18 cores, and three nodes at `threads = 5` | 17 GB with deltas, as measured. Allow 50 GB of memory and 70 GB of disk. |
| Routers | 68 with 8 cores, or fewer as they merge more | 1.3 GB/s each way, among them all |
| Rankers | 2,500 | 0.8 Gbit/s, 0.2 cores, and connections to 90 nodes |
