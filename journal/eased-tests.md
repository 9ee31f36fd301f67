# Tests that were eased after they failed

2027-01-07

A model that wrote neither form judged each. "Run" means that the old form was put back and run on today's code.

| Test | Old form | Verdict | Now |
|---|---|---|---|
| Routers move in turn (a25d437) | A publish and a lookup right after each move, on both paths | Run: it passes. | The old form, and the client must connect to every successor. |
| All routers move (a25d437, 3a8992d) | Tolerated `unavailable`, and then lost the default path | Run: it hid [a bug](bugs/lookup-outlives-moved-routers.md). On the default path it wrongly counted IDs, which one shard takes directly. | The first lookup must succeed, on both paths. |
| A signal cancels a commit (34907a6) | Signals on seeing `committing` | Run: it was wrong. Pausing a whole shard also pauses witnesses, and that phase never showed. The timer that replaced it therefore never tested that phase. | The old form, with two replicas paused. |
| Cached and fetched rows mix (34d8d3e) | One lookup | Read: it was wrong, since a hedge may reach a router that lacks the ID. | Unchanged. Every try checks every row and status, and one must mix, so it is as strict. |
| The throttle (c6b50b7) | One timely answer for each late one | It was wrong: holding back begins when *most* are late, and half is not most. | 1, 5, 9 and 10 timely answers for ten late ones. Only the last holds nothing back. |
| Reading with `--routed` (53bc917) | No flag | Read: not eased. No flag meant routers until that commit, and these tests read a router's counters. The others gained a third path. | Unchanged. |
| Every peer is far behind | Stays for 500 ms with peers whose probes take 300 ms | Read: it contradicts the promise that a call leaves a silent peer within 300 ms. No reply comes before then to tell the two apart. | A further test: with calls and probes all 300 or 700 ms late, hedges are within the budget once replies come. |
| Hedges for an overloaded router (fad7840) | At most 10 a minute, and failed calls were not counted | Run: 12, which was [a bug](bugs/overloaded-router-retried-too-soon.md). | At most 10, and no failure. |
| Open drafts at the catalog's limit (bd69bdc) | More than 8 | Run: it was wrong. Each draft takes 1.26 MB, and its version 0.78 MB more, so nine need 18.3 MB, which is over the documented 16 MiB. Eight and a rollback need 17.07 MB. d8e12f5 refused the first. | Exactly 7, which also catches a limit that admits too much. |
| The store's memory under deltas | 1.28 times the rows | Read: that was the bound for overlays. Each version now has an index, and the test derives its bound from that and holds the manual to it. It is a cost of the design. | Unchanged. |
| The planner's ratios (4aefa9c) | 1.25, and 2 for a later table | Read: the objective changed, and the test holds the limits that the manual states. The fullest shard's bound implies one on the rows stored. | Unchanged. |
| `TestCluster::Call` | Did not retry `unavailable` | Run: only `recover` needs it, since that makes the leader take a new ballot, and the real client repeats it too. | It retries for that call alone. |
| etcd's growth | No cancels beforehand | Read: it was wrong, since a final cancel needs a record. With the list full, the old limit on growth also shows that the list is bounded. | Unchanged. |

## Still open

**`read_targets` passes by its seed.** With lost packets, 10 of 180 runs (30 seeds of each path and trouble) miss 12 ms at p99.9: 6 direct and 3 on the default path under `plain`, and 1 direct under `gusty`.
In each of the six cases at least 99.95% are on time over all seeds, so the target holds as a rate, and not in each 4 s. Earlier traces showed a ranker with one replica away and the other two connections stalled by lost packets.
The model holds such a stream for 200 ms, although real TCP would learn of the loss from the next message. Modelling that might end the misses, but was not tried. The test is unchanged.

**The two failures of 7711af9** remain unexplained, and left no output. With a load of ten times the cores, the large lookups passed 60 runs on every path, and the benchmark's load passed every run too.
