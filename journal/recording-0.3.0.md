# A record, and the long checks, before release 0.3.0

2027-01-10. A model that wrote none of the product listed its promises, recorded what clients got while servers failed, and attacked the latest changes. `43528da0` is the frozen code, and `74060930` has two later fixes.
All ran at `-O1`, two clusters at a time, on eight cores that were shared with compilers and other tests, mostly at a load of 40 to 370. So no time here is a measurement.

**No lookup had a wrong row, went back, or was stale without its mark, and no confirmed version was lost.** But a rerun delta undid a later one in two ways, and a gradient was wrong in two. Those are fixed.
**`make check` has not passed:** lookups with ample time were [refused as overloaded](#patient-lookups-are-refused-after-a-pause).

## The record

The recorder is [the last release's](recording-the-release.md) kind, and shares no code with the checker. Eighteen readers use C++, Python, PyTorch, Java, Go and gRPC, on every path, with caches, snapshots, pooling and partial answers.
Nine trainers send deltas, diffs and rebuilds, six of them to the same tables at each `--min-copies`. Others erase, lift, hold, roll back, rebalance and drop. The judge replays the confirmed operations in the order of their versions.
Besides kills, pauses, cuts and lost or old disks, etcd is erased in three ways, and all servers are kept to one core under a flood.

| On `43528da0` | With routers, and up to two lanes | Whole lanes |
|---|---|---|
| Faults; their kinds | 22; 21 | 22; 17 |
| Versions; answers | 337; 363,607 | 253; 425,109 |
| Exact, and missing is explicit, by each client | Held | Held |
| Never older | Held | Held |
| An unmarked answer is fresh, and a healthy cluster marks none | Held, with 1,490 stale and marked | Held, with 191 |
| Durable: retained versions stay, exports are whole, the cluster heals | Held | Held |
| No later version has an erased ID | Held, in 155 tables that lost rows | Held, in 69 |
| Publishers are told the truth | Held | Held |
| Each lookup ends within 0.5 s of its deadline, with a documented code | Held | Held |
| A lookup with 3 s succeeds while each shard has a sound replica | **9 of 43,148 were refused** | **1 of 36,580 timed out** |
| Refusals end about a second after the trouble | **Broken once: they lasted 6 s** | Held, after three floods |
| `history` has each version, or warns | **Broken once:** a leader with an erased etcd and no node's catalog gave an empty list | Held |

The lookup that timed out was gRPC's, 3 s after a cut of 9 s had healed. We suspect TCP's back-off, and did not trace it.
The judge named all 26 errors that were planted in the first record, and 24 of 25 in the second. The other gave an old base for a table that had not changed since, which is no error.
A flood's answers were judged, and not the share that was on time. The recorder tried no clocks, full disks, flipped bits or restores.

Two short records had a mirror, at `bde00c46` and `74060930`. Through 8 and 6 faults, the copy gave 3,419 and 2,798 answers, of 51 and 52 of the source's versions. All were exact and in order, and no rule was broken.

## What was found

| Finding | Found by | Outcome |
|---|---|---|
| A rebuild with `--replay-since` cleared its table's guard, so a rerun delta undid a later one. | Sixteen kinds of event, between two deltas or after them. The others held, as did kills and an erased etcd. | Fixed, and tried again |
| After a fail-over, the rerun of a held and promoted delta undid a later one. | Fourteen ways to fail over and back, just after [keys began to travel](mirror.md#retry-keys) | Fixed, and tried again |
| The plain Python client in a checkpoint gave a later version's gradient. So did `sheaf.torch` in a pool under another library's checkpoint. | Forty ways to train. Of the others, 31 were right, and four failed as documented. | Both now fail. Tried again. |
| A hasty lookup's partial reply made a patient one skip the only sound router. | Two runs of `make check`, once in each. A script then lost 528 of 995, and none of 907 without hasty lookups. | Fixed: 896 of 896 are whole. |
| A new client took a cut-off router's late part, and never tried the shard. | The script that was meant to repeat the last one: 12 of 12 | Fixed: 6 of 6 are whole. |
| On full disks, a rollback that must leave out erased rows failed. An erasure never ended, and held up a rebalance and a drop for 4 minutes. | `make check` | Fixed. The same run then broke neither rule. |
| `versions` and `history` gave an old list with no warning, while the leader awaited witnesses. | The record | Fixed, but for a leader with no catalog at all |
| With etcd erased and only a wiped node up, a new client was told that its model does not exist. | The record | Fixed. The same fault did not show it again. |

**A wrong guess.** I put the first needless partial answer down to a replica's first dial, from reading the code. The script for that showed another bug, and the second failure, of a client that dials no node, pointed to the hasty lookups.
One flag in 144,000 lookups on a starved machine looked like load, and was not.

These held:

- **The short grace and the beat.** Five readers, about 90% cached, read in bursts beside deltas of 1 to 262,145 rows, with routers and without. Through 48 kills and pauses and 558 versions, all 71,350 lookups were exact and fresh, and none failed.
- **Leases after etcd is erased.** A stale zone came back first, or the leader was cut off meanwhile, or an old backup followed a blank leader. Eight such faults left no stale answer unmarked.
- **`--min-copies`.** With everything killed at the confirmation, each disk alone served a version with 3, and each pair one with 2. With a node dead and no spare, 3 is refused and publishes nothing. It is also refused after 1.3 s if a node is only paused for 2.

## Patient lookups are refused after a pause

A client that also makes hasty lookups can refuse those with 3 s as `overloaded`, just after a paused server wakes.

| Where | Paused | Refused |
|---|---|---|
| The run with rollouts, at `46e0bdc9` | One replica, for 3.7 s | All lookups for 1.3 s, of which 96 were owed. Patient ones were taking 0.65 ms, and cores were idle. |
| The hour | Various, in about ten episodes | 2,824 that were owed, by four clients. One client's went on for 78 s, at a load of up to 370. But over three cores were idle while another lost 1,238. |
| The record | Two zones, for 10 s | About 90%, for 6 s after they woke |
| A script, at `43528da0`; at `1db5e176` | All of a shard's replicas, for 3.7 s | 345; 151 |
| The same | One replica | None |

So the kind is older than [the latest window](overloaded-rankers.md), but the checker met it only since. As I read `Pacing::OnMissed`, one stale reply to a patient call raises `slow_for_`, and a narrow window that was meant for hasty lookups then applies to all.

`2bd3b9b5` came after the freeze, and ignores such a reply if later flights were on time. A whole shard's pause is still a known issue. The run with rollouts then passed once, which shows little: the hour had about one episode in six minutes, and I did not trace those to a pause.

## The long checks

A failed run was not repeated on the same code.

| Check | Commit | Result |
|---|---|---|
| `make check`: whole lanes | `1db5e176` | Passed: 184 faults, 875,901 lookups |
| Online | `1db5e176` | **Failed:** one needless partial answer, as above. 290 faults, 730,997 lookups. Not run after the fix. |
| Split | `1db5e176` | **Failed:** the same. 192 faults, 698,346 lookups. Not run after the fix. |
| Rollouts | `bde00c46` | **Failed** on full disks, as above |
| The same | `46e0bdc9` | **Failed:** the 96 refusals, and nothing else. 396 faults, 909,912 lookups. |
| The same | `74060930` | Passed: 439 faults, 946,381 lookups |
| Drills | `bde00c46` | Passed |
| Operations | `bde00c46` | **Failed:** a new client's first two lookups, of 135,966 that were owed |
| The hour | `43528da0` | **Failed:** 2,824 of 699,136 owed lookups were refused as overloaded. The other 17 rules held, through 2,000 faults, 40 disasters and 4,534,761 lookups. Not run after the partial fix. |
| `make check-hosts` | `1db5e176` | Passed |
| `make check-upgrade` from `f33c41fc` | `1db5e176` | Seven of eight passed. `shuffled` **failed** for one needless mark. No owed lookup failed in any. |
| Its spoilt files | `bde00c46`; `46e0bdc9` | **Failed** in its set-up, since 0.1.0 had spoilt nothing; passed |
| `make check-planted` | `1db5e176` and `bde00c46` | 16 of the 16 in the read path and the caches were caught. The other 14 were not run. |
| The outside cases | `43528da0` | All 75 on lost data and wrong answers that need no pods passed. The other 377 were not run. |
| The online and split runs, and the hour's kind, each cut to 240 s | `abfc7bbb` | Passed, on 24 quiet cores. The author of the fix ran them. They do not replace the whole runs. |
| `make test-kubernetes` | | Not run, for lack of cores and disk |

A starved machine probably explains three of these, but no run on a calm one has shown that:

- **Operations.** Sixteen nodes had just restarted, and none of a shard's three greeted the client in 3 s. Servers shake hands at nice 10, no core was idle for a moment, and other connects took 1.3 to 1.9 s. It is a known issue.
- **`shuffled`.** 0.2.0's client got a marked, partial answer 41 ms after its deadline of 160, a second after a node had restarted. No core was idle.
- **Spoilt files.** The set-up takes 4 s without a new file for the end of the old release's compaction, and the load was 105.

Two earlier records, at `1db5e176`, also had five failed publishes with 2 s of patience, three failed connects, a partial answer, a refusal and three needless marks. Those came at a load of over 160, some while tasks waited for the disk for 30 to 50% of the time.

## Planted bugs

| Promise | In the read path | Caught in run |
|---|---|---|
| 1 | New: a router puts lookups of different versions into one flight. | 1 |
| 2 | New: a call takes a router's unavailable IDs for missing ones. | 1 |
| 3 | The third replica is never tried. | 3 |
| 4 | An overtaken answer is handed over. | 1 |
| 5 | A deadline gives a partial answer unasked. | 1 |

The fourth is in the client's gate. I found no bug in a flight that gets past it, since it stops the process at an answer below its floor.
The third took 17 minutes: an audit tries an unreadable version 50 times, for 20 s each.
