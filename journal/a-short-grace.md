# A short grace for small deltas

2027-01-10. Code: `src/control/grace.h`, `CacheUpkeep::AskChanges`, `src/writer/sender.h`. Measured by `sheaf-bench run` on `online`.

It was held back at first, because [lookups felt it](#first-results), and because it made a seed of the simulation fail, which was [an older bug](#seed-29-a-lease-for-no-cluster). [A trace](#why-lookups-felt-it) found the cause.

## The problem

A delta of a thousand rows took 1.8 s to reach every ranker, and 1.5 s of that was [the grace](one-moment-for-a-cut-over.md), which is sized for refilling whole caches.
Trial patches that only shortened it gave 0.56 s, but lookups' p99 rose to 40 ms at 32 x 3, since all nodes and rankers then worked at once. So first [the work had to go](telling-caches-what-changed.md).

## Decisions

A delta is *small* if it only patches, and has at most 131,072 rows: half of what a list of changes may have, since shards are uneven. The leader knows that from the draft, so nothing is saved. Every other version keeps its times.

| Step | Before | For a small delta | Why |
|---|---|---|---|
| The grace | 0.45 s, and 40 ms a client, up to 1.5 | 70 ms, a round of the catalog, 2 ms a client up to 0.3 s, and 0.4 us a row | A reader makes three round trips, and fetches only what changed. |
| The hold for routers' large caches | Until all are filled | None | They follow as clients do. The hold was one more message to every node at once, and a paused router cost it seconds. |
| A round of the catalog | 2 ms a node | A quarter of that | With none at all, lookups felt it in the trial. |
| The slack before servers require it | 150 to 350 ms | 150 to 175 | The least slack protects a late reader, and stays. The rest only spread the nodes' reports. |
| Catalogs that every node takes | Also one for the finished part | Not that one, nor a retirement beside small deltas | Nobody waits for either. |
| The writer's connections | New for each part | Kept from the second delta in 30 s | They were most of the writer's CPU. |

Kept connections are used again only under the same leader and the same certificate files, so they cannot lead to another cluster or have other rights. Python has no object that outlives a publish, so its pool is the process's.

Three things held a delta up that were never meant to:

- **A node paused its heartbeats.** After an answer with no news, it waits out 200 ms, against a busy loop. But each node's turn in the second may come just after it has reported something. Then the leader had no heartbeat to answer, and among 24 nodes nearly every step met one. Now only a second such answer in a row makes it pause.
- **Each save began the round of turns again.** With saves every 20 ms, the nodes whose turns came last would have heard nothing. A node's turn now stands.
- **The leader asked routers every 52 ms**, not 20, and a router in a grace did not look for the next version.

## Many writers

Every delta was sealed at once on the current version, and all but the first again at their turn. Nodes seal one at a time, so the wasted seals also delayed the one that counted.

| Option | Verdict |
|---|---|
| **Deltas wait in line, and are sealed once** | **Chosen.** One that takes over a second is not awaited, so a delta that is stuck holds up no other's verdict. |
| Seal each on the candidate before it | It would overlap the seals with the saves. But a base would be a version that may never exist, in every rule of repair and deletion. Not built. |
| Several deltas in one version | A rollback could not part them. Not built. |

Retiring a version was then the store's largest cost. Each of its index pages was compared, bucket by bucket, with those of all dozen versions that were alive, though the first nearly always has the same bucket.
That was 70% of the store thread's samples, in a profile of 2.5 million rows a node.

## First results

**Deltas are visible in time at 8 x 3, but lookups feel them, and no run with a stream passed the gate.** No answer was wrong.

These are single runs of `online` with TLS, on 24 virtual AMD EPYC cores: 9 for 60 rankers, 2 for routers and 13 for the rest. The rate was 6,000 requests/s, which keeps rankers' cores half busy. The highest rate was not sought.
The first attempt lacked the mended pause in heartbeats, the cheaper retirement and the larger spare room, and its readers had a shorter spread. Those were not measured one by one, and the host differed.

| Size; writers x rows a second | Visible, ms: typical; p99 | On time, % | First attempt |
|---|---|---|---|
| 8 x 3; none | | | 100% |
| 8 x 3; 1 x 1,000 | | | 395; 472; 99.87% |
| 8 x 3; 1 x 100,000; 16 s | 395; 431 | 98.96 | 516; 652; 97.5% |
| The same, with pauses; 40 s | 438; 708 | 98.2 | |
| 8 x 3; 8 x 1,000 | 422; 589, with all 120 confirmed and no backlog | 96.2 | |
| 8 x 3; 8 x 12,500 | **Falls behind**: 136 of 152, or 6.8 a second | 94.6 | 5.7 a second; 91.7% |
| 60 x 3; 1 x 100,000 | **Falls behind**: 16 of 19, each taking about 1.2 s | 92.5 | 13 of 15; 88.7% |

The caches' hits were 44.7 to 44.9% in all of them, and 44.9% with no stream.

| A delta of 100,000 rows at 8 x 3, ms from when it was due | Typical | p99 | Limit |
|---|---|---|---|
| Its draft is open | 34 | 65 | |
| Uploaded | 69 | 113 | |
| The first ranker has read it, after 82 for the seal, 24 for two saves, and the grace | 346 | 386 | 10 |
| Half have | 352 | 394 | 17 |
| 90% have | 371 | 410 | 32 |
| All have | 395 | 431 | 57 |
| The writer's call returns | 517 | 559 | 10 |

The limit is the measured time to write and sync the rows three times, then one block, and the mean wait for those rankers' next lookups. The last rankers are last only for that wait.

## What stood in the way

- **Rankers prepare together.** Beyond a calm run's 0.18 cores, their upkeep took 5.8 ms each for a version of 100,000 rows, and 2.7 ms for one of 1,000. Here seven share a core, and a fifth of the misses were never even sent.
  So we suspect that, but did not trace it. A longer spread is the next thing to try, as there are 100 ms to spare. Rankers on machines of their own were not tried.
- **A seal copies every index page that it touches**, of up to 16 KB. 1,560 rows of 2.5 million cost a node's store 24 ms, and a seal took 112 ms, where eight a second leave 100.
- **At 60 x 3** a seal took 349 ms at low priority, on 13 cores of which the nodes used 9.5.
- **Levels.** Nodes' memory was level after 10 s at 8 x 3. Their disks grew by 30 MB a second for all 40 s, which is too short to meet a compaction. There was no run of 30 minutes at this size.
  One of 200,000 rows at 1 x 3, on overloaded cores, took 1,961 deltas in 30 minutes with no wrong answer. By quarters, its nodes had at most 142, 149, 155 and 154 MB of memory, and 62, 69, 80 and 64 of disk.
  etcd's folders stayed at 391 MB. The memory of controllers and etcd together was **still rising**: 202, 321, 336 and 352 MB.

One run of `kestrel` at 60 x 3 and 9,000 requests/s, squeezed into 30 s, was 98.2% on time, and 95.7% in its worst cut-over. The earlier code was not run beside it, so whether large versions are as unfelt as before is **not shown**.

## Why lookups felt it

Those runs gave a client 1 ms of the grace, and had it fetch the view at a random moment in the first half. [A trace](why-cut-overs-were-late.md#method) showed that this spread nothing.
Each client then asked its router what had changed, and the router was still waiting for the nodes. It answered all at once, and sixty rankers each spent 3.5 ms in the same 30 ms, on nine cores. Nearly all misses fell there.

| Option | Verdict |
|---|---|
| Fetch the view later in the grace | A client cannot tell a short grace from the end of a long one, and would put off a whole refill. |
| The router answers in turns | It would spread its sending too, but must guess how many will ask, and knows nothing of those that come later. |
| A lower priority for the work | A host that fills its cores would starve it. |
| **A client that has the changes waits for a random part of two thirds of the time that is left** | **Chosen.** It needs no message, and adapts to slow nodes. The view is fetched at once again. |

These are single runs, one after another, on 24 virtual Zen 5 cores that were split as before, at 8 x 3 and 6,000 requests/s, with the pauses. The first two had holding back and detours switched off. No answer was wrong.

| Build | Writers x rows a second | Visible, ms: typical; p99 | On time, % | Gate |
|---|---|---|---|---|
| The long grace | 1 x 100,000; 15 s | **Falls behind**: 7 of 15, each taking 2 s | 100 | Failed |
| The short one, as above | 1 x 100,000; 25 s | 385; 562 | 98.92 | Failed |
| Each at its own moment, with 2 ms a client | 1 x 100,000; 25 s | 429; 594 | 99.97 | Passed |
| The same | 8 x 1,000; 15 s | 408; 553, with all 112 confirmed | 99.93 | Passed |

The last two builds also have the newer rules for overload. The caches' hits were 44.9 to 45.1% in all.

## The control plane's memory levels off

The rise was etcd's. In a stream of 1,520 deltas over ten minutes, the leading controller stayed at 8 to 9 MB and the others at 4 to 5, while each etcd member went from about 20 MB to 77.
A member keeps its last 5,000 to 6,000 writes in memory, and a delta makes several. So neither run was long enough to fill that. One member, with the local cluster's flags, took 18,000 writes of 8 KB:

| Writes, in thousands | 2 | 4 | 6 | 8 | 12 | 18 |
|---|---|---|---|---|---|---|
| MiB | 39 | 71 | 100 | 99 | 100 | 101 |

So a member levels off at about 12,000 times the saved record. Nothing was changed.

## Seed 29: a lease for no cluster

With the patch on `7848e304`, one of 100 seeds failed: "node4 vouches for version 1 after version 7 has returned". We guessed that a new leader had named a grace for an old version, or that the node had come back on an old disk.
Both were wrong. A debugger on the replay printed each reply and each catalog that the node took:

| Second | What happened |
|---|---|
| 30.07 | etcd has been erased. A new leader saves a blank catalog, which has no witnesses, so it has proof at once. |
| 30.46 | node4 starts on an empty disk, and is the only node that this leader hears. |
| 30.51 | The leader vouches for the blank catalog, which gives node4 a lease. |
| 31.00 | etcd has been restored from a backup at version 1, and another leader is elected. |
| 31.32 | That one has no proof. It hands out version 1, and rightly does not vouch. But the first lease still runs, so node4 shows version 1 with no mark. |

A lease was only a time. Within a cluster that is enough, since any later catalog is at least as new. But any cluster's catalog replaces a blank one, however old it is.
The patch only changed the timing. 0.2.0 has the same code, though we did not run it. The harm ends with the lease, in about 3 s.

**A lease now counts only for the cluster that it was given for** (`ControllerLink::lease_end`). Nor does a reply give one if the node has joined a cluster since it sent the heartbeat. `NodeLeaseTest` has both cases.
The other way was for a blank leader not to vouch. But its word also keeps a blank node from joining a cluster by gossip, and a leader of 0.2.0 would still give it.

**Routers had the same hole, with no end to it.** Their terms need a view of the leader's own epoch, which looked like a guard. But a leader that finds etcd empty counts from epoch 1 again, which is also the epoch of any cluster that still has its first leader.
A real cluster showed it at the first try: with one stale node that could not reach the leader, a router gave version 1 with no mark after version 2 had returned, and each heartbeat renewed that (`test_founding.py`).

| Option | Verdict |
|---|---|
| The terms name their cluster | Not built. Hellos already keep a router from any other founding, so only the blank one is left, and routers of 0.2.0 would ignore the field. |
| The router refuses terms of version 0 | Not built. Its cache would be useless for a heartbeat after a cluster's first publish. |
| A blank leader gives no terms | Not built. The router would take itself for leaderless, and become ready before it is listed. |
| **It gives terms of epoch 0, which no view meets** | Chosen. It also protects older routers. A leader of 0.2.0 still has the hole. |

Another model read the nodes' fix, and found it sound. `vouched()` and `is_late()` still count a blank leader's word after the node has taken a catalog. They decide readiness and when to gossip, for at most 3 s, and no mark.

## Left

- The witness record and the spare catalog are still written whole at each version. [The list of copies](list-of-copies.md) no longer is.
- A seal runs at low priority. Where other programs fill the cores, deltas take seconds, and a stream falls behind.
- A cluster with no router tells no cache what changed, and still gets the short grace. Its rankers may lose hits for a moment.
- A rebalance, or a second model's large version, makes the small deltas after it wait for its grace.
