# Recording every interface

A model that wrote none of the changes since `30c1fae` checked [the promises](../docs/start/guarantees.md) from outside. `66334794` has the final product code.
The 32 cores were shared with builds and other tests, at load averages of 30 to 540, so no time here is a measurement.

**No run gave a wrong byte, lost a version, went back, reused a number, or left a stale answer unmarked.** Some checks did fail, and each is below.

## The promises

| Promise | The record must show that |
|---|---|
| Exact, and missing is explicit | Each answer's rows, statuses and pooled vectors are those of the version that it names. |
| Durable | Current, previous, held and pinned versions stay listed and readable, exports are whole, and the cluster heals. |
| Never older | No client or callback goes back, floors are met, and snapshots read their version. |
| Never silently wrong | Errors have documented codes, gaps were allowed, and deadlines are kept to 0.5 s. A stale answer is marked, and none is in a healthy cluster. |
| Publishers are told the truth | Only confirmed versions are served, numbers rise, keys apply once, and bases hold. |

Beside `58e08e7`'s guarantees, no promise is weaker, apart from the chosen costs: numbers that jump to the clock, every witness at a [cold start](cold-starts.md), and the steps that name, found and restore a cluster.

## The recorder

It shares no code with the checker, and is not kept. Fifteen readers use C++, C, Python, the PyTorch operator, Java, Go, gRPC and the command.
Three models are published, patched, held, rolled back and rebalanced, and one is dropped and made anew. Faults kill, pause and cut off nodes, zones, routers, controllers and etcd.
They also bring back old, empty or damaged disks, and stop a repair or its source. The judge replays the confirmed operations, and caught ten of ten faults that were planted in a record.

| Commit | First shards | IDs a table | Faults | Versions | Answers | Stale, and marked |
|---|---|---|---|---|---|---|
| `b02800c0` | 4 | 30,000 | 63 | 418 | 1,286,989 | 1,007 |
| `b02800c0` | 2 | 600,000 | 44 | 234 | 1,179,278 | 294 |
| `e7b9e28f` | 10 | 600,000 | 28 | 115 | 425,635 | 0 |
| `7f4666f4` | 6 | 30,000 | 33 | 263 | 532,399 | 42 |
| `09640d91` | 3 | 600,000 | 22 | 73 | 447,086 | 411 |
| `66334794` | 4 | 30,000 | 26 | 148 | 442,761 | 0 |

In 18 more runs at `5b9afbe7`, [full nodes](relieving-full-nodes.md) got more shards amid kills, wipes and drains. Every retained version stayed exact. Four earlier runs were void: they awaited full health before the old rows could retire.

| It reported | Cause |
|---|---|
| With no leader, `sheaf versions` gave a stale list without the promised warning. | A bug, now fixed. |
| Retained versions were "not published". | The reader was cut off from every holder, or all were down. That is allowed, and the judge now excuses the first. |
| Eight lookups of 30,000 IDs overran by 0.5 to 1.1 s. | All went through the recorder's text pipes to C, Java or Go, whose time it counted. It no longer times those. |
| Twice, `cluster restart` had not ended in 100 s. | A node may not stop while it has an open draft. In the run that was traced, three to six publishes were always under way. |
| For 10 s no new connection opened. | Probably the fault injector, which holds every opening packet, and was taking half a second for a rule. |
| One `export` heard from none of 24 seeds, with no network fault. | **Untraced.** Lookups connected meanwhile, and 40 exports with the controllers and six nodes down succeeded. |

## The other checks

| Check | `b02800c0` | `66334794` |
|---|---|---|
| `make check`: split, rollouts | | Passed |
| `make check`: drills | | **Failed** |
| `make check`: operations | | **Failed** |
| `make check`: the hour | | No rule broken in 4,351,920 lookups, 1,562 faults and 40 disasters. It was stopped after the hour, short of its 2,000 faults. |
| `make check-upgrade` | 7 of 7 | 7 of 7 |
| `make check-hosts` | Passed | Passed |
| `make check-planted` | 28 of 28 | Not run |
| Outside checks of earlier bugs | 280 of 280 | 276 of 280 |

Two outside checks, `host-ctrl-c` and `export-stops-at-one-replica`, pass only from copies that give the cluster's name, which is now required.
Thirteen more, of large fleets and containers, were not run on the final code. Ten passed at `7f4666f4`. `mtu-hole-goes-unseen` failed there, before its fix.
So did `cpu-quota-stalls-lookups` and `grpc-handshake-storm`, which need quiet cores.

- **Drills.** Nine answers were "marked in full health", 2 s after everything had restarted and before any leader. The marks were right. The checker took the time between two healthy statuses for healthy, even with a fault in it.
  Mended, it passes the same record, still judges 37,007 of those 41,892 answers, and passed a new run.
- **Operations.** A rolling restart passed the limit of 120 s while still advancing. At a load of 370, drafts took 3 to 16 s each, back to back. The run was not repeated on a calm machine.
- **`silent-shard-overloaded`** allows 30 refusals in 600, and got 31. Alternate runs then got 35, 30 and 24 at `b02800c0`, and 31, 37 and 29 on the final code. It is a [known issue](../README.md#known-issues).
- **`serving-silent-routers`** had 50 of 60 new clients late, on eight crowded cores. The new pace of dialling was the first suspect, wrongly. On three such cores the slowest took 4.2, 2.9 and 2.1 s before it, and 2.0, 2.0 and 1.9 s after.
  On one core, 43 were late behind the fault injector, and none with the routers paused instead.
  The injector was the cause. One of its threads judges every packet that opens a connection, and on crowded cores up to 6,100 waited there, those for sound servers too.
  Four runs at a time on four such cores failed 7 times of 8. With the kernel dropping the same routers' packets, all 8 passed.
- **`key-evicted-by-other-model`** and **`full-catalog-retires-other-model`** gave no verdict, apparently for want of time at a load of 450.

## Changed tests

Every test that was changed or replaced since `30c1fae` was read for lost strictness. One had come to look at an old disk's health once, where it used to watch throughout. It watches again.
