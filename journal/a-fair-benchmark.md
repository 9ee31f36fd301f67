# A benchmark that takes no side

2027-01-07

**The problem.** The read path was about to be rebuilt for quiet rankers, and the harness could not judge it. A reading of
its code found one fault that hurt Sheaf and several that helped it. It also had no way to run rankers as they are deployed.

The gate, the deadline, the check of every answer, and the tables and requests of `kestrel`, `flat` and `storm` are
unchanged. This page lists what did change, so that someone else can check that nothing became easier by stealth. The changes
were not timed one by one. `experiments/earlier-release/build.sh` builds `d8e12f5` under the new harness, so their sum is in
both sides of a comparison.

## What changed

| Change | Reason | For Sheaf |
|---|---|---|
| A shard's replicas are pinned to different cores | The step between them could equal the number of cores. On 8 server cores, shards 56 to 59 had all three on one, where no hedge helps. A test now tries 1 to 5 replicas on up to 32 cores. | **Easier**, and meant to be |
| No load generator is real-time | Only Sheaf's pacers were, and the client's submitting ran at their priority. Threads that start and end faults still are. | Harder |
| A quiet ranker has its own thread | A few shared pacers fed all rankers, and one wake-up could serve several. Now each request wakes its ranker, as with the peers. | Harder |
| Every fault but a pause is aimed at the shard's busiest replica | A reader prefers one replica, so a random victim was often idle. | Harder |
| The isolated shard is 31 after the killed one, not next to it | Neighbours would often both be lightly read. | Usually harder |
| The trace grows with the rate | At 46,000 requests/s it came round every 0.55 s, and at Valkey's rate every 2.7 s. | Harder |
| A quiet ranker's cache is 0.005% of the row bytes | It was 0.1%, which is 614 MB a ranker at the real size. | Harder |
| The planner learns from the measured clients | A routed client used to show it the traffic, even for a direct run. `d8e12f5` hears nothing from direct clients, so for its best busy figure use its own harness. | Harder |
| A cluster of over 60 shards is rebalanced too | It got its plan from a second publish. | Harder; not tried |
| Routers keep their default thread count, and `--load-anywhere` is gone | A deployment has neither favour. `--router-threads` remains. | Harder |
| The warm-up is 2 s before the rebalance and 2 s after | It was 0.5 s, and 2 to 5 s. The first part runs at a quarter of the rate, since the first plan may not carry it all. | Neither |
| A run with over 0.3 cores stolen is void | The line used to be drawn after seeing the results. A pass is void too. | Neither |
| A search repeats a void run, twice at most | The repeat counts, whatever the void run showed. | Neither |
| A search stops a full run that is lost | A failing run took its whole minute. Stopping can only fail a run, and waits for 1.25 times the allowed misses. | Neither |
| The default path has 10 client, 2 router and 12 server cores of 24 | A guess, not yet swept. | Neither |

Still set for Sheaf by default: the cores' split, the core of each node's serving thread, and a busy client's `cpus`. The peers'
servers and busy clients are pinned likewise. `--processes` sets none of these.

## Choices

**A ranker calls `LookupAsync`, not the blocking lookup.** At 100 Poisson requests/s and 3 ms an answer, about a quarter of the
requests fall due while another is out. A blocking ranker would delay them. The rows are copied and digested in the callback, so the
harness adds no second hand-off. Each ranker has a buffer of its own. One for each core would stay warmer, but real rankers cannot share one.

**Rankers in processes write into one shared schedule.** The attempts are sorted by ranker in a file in memory, so a process
touches only its own, and one check serves both modes. Each maps only its own requests, before the run starts.

**The trace grows in memory, from the workload's recipe.** Writing 2 s of the highest rate into every folder would take
4.8 GB for 75,000 requests/s. Recombining the old requests' tables would give new requests, but the same rows, and
rows are what caches hold. So a user's own trace cannot grow, and the report gives `shortest_repeat_s`.

**`gusty` drifts in steps of 7 s.** Smooth drift with no repeats would need every request to be distinct, which is 34 GB at 25,000
requests/s. Playing a short trace as copies would send each request dozens of times within 0.6 s. Nine steps, each looped over
2 s, take 10 GB. Bursts come from warping the arrival times, so they keep their true pace in a short probe. The drift does not.

**Network faults that begin together are one change of the packet filter.** Each change runs `nft`, one at a time, and `gusty` slows
20 replicas at once.

**Packet loss goes through the delay line.** That costs about 30 us a packet, so one machine cannot carry half of a high max rate with
it. It has been run only at 300 requests/s.

## The peers with quiet rankers

`kestrel` at full size, at `12a5dc7`, on 24 of the 32 cores of an otherwise idle AMD EPYC virtual machine. No probe was void. Each figure is the
best 2 s probe of one search, in requests/s, with 100 rankers for Valkey and 60 for memcached. The settings took turns for 18 minutes.

```sh
taskset -c 0-23 sheaf-bench run kestrel --backend valkey --rankers 100 --find-max --no-confirm --probe-duration 2 \
  --guess 10000 --keys-per-command 64 --client-cores 5 --json
```

| Valkey, 64 keys a command | Each search | CPU us a request |
|---|---|---|
| 4 client cores, 20 pinned servers | 6,064; 5,403; 6,064; 5,835 | 2,503 to 2,675 |
| **5 and 19** | **7,073; 7,938; 7,938; 7,938** | 2,362 to 2,587 |
| 6 and 18 | 6,302; 7,073; 7,638; 7,350 | 2,640 to 3,028 |
| 8 and 16 | 5,835; 5,615; 6,302; 6,549 | 2,578 to 2,863 |
| 5 and 19, not pinned | 6,549; 5,615; 7,073; 7,350 | 2,510 to 2,818 |
| 5 client cores, 38 servers | 5,403 | 3,178 |
| 5 and 19, **128 keys a command** | **8,249** | 2,263 |
| 19 servers, all cores shared | 6,302; 6,302; 6,806 | 2,648 to 2,955 |
| `--processes`, 16 servers | 6,064 | 2,614 |
| `--processes`, **19 servers** | 6,302; 6,549; 6,549 | 2,867 to 2,938 |
| `--processes`, 24 servers | 6,064; 6,302; 6,302 | 3,090 to 3,290 |

| memcached, one search each | | |
|---|---|---|
| **4 client cores, 20 servers** | 5,346 | 3,445 |
| 3 client cores, 7 servers of 3 threads | 4,583 | 3,320 |
| 2 client cores, 2 servers of 11 threads | 1,308 | 4,110 |

The split that had been guessed from CPU shares was the best, and stays. Quiet rankers now send 128 keys a command. That rests on one
search, which was a single step above the others, so it may be noise. Valkey in processes gets about 82% of its pinned rate.

Other workloads were not swept. `heavy` in particular may want more client cores.
