# Long runs of the outside checker

## With models, wrong clocks and full disks

Several runs shared 32 cores with builds and other tests, at a load of 40 to 280 (about 10 at `1e2cfda`), and none was `--lenient`. **No answer had a wrong
row or status or went back, and no owed lookup failed.** One run broke other rules. The commits are those of the servers.

| Commit | Options | Faults | Versions | Lookups | Owed | Broken |
|---|---|---|---|---|---|---|
| `8f04fb7` | `--shards 4 --duration-s 240 --disasters 1` | 139 | 66 | 342,384 | 64,596 | |
| `8f04fb7` | `--split --duration-s 200` | 173 | 45 | 257,119 | 50,104 | |
| `8a48fc1` | `--rollouts --sick --duration-s 420 --disasters 1 --seed 2` | 244 | 162 | 548,506 | 110,085 | |
| `8a48fc1` | `--rollouts --split --duration-s 300 --seed 3` | 250 | 100 | 403,545 | 86,357 | |
| `628bd8a` | `--rollouts --sick --shards 2 --duration-s 540 --disasters 1 --seed 5` | 308 | 293 | 722,330 | 165,192 | |
| `628bd8a` | `--rollouts --sick --split --duration-s 540 --seed 6` | 405 | 272 | 723,364 | 175,153 | |
| `5b53187` | `--shards 4 --duration-s 330 --disasters 1 --seed 11` | 93 | 46 | 825,746 | 51,861 | Freshness, healing |
| `5b53187` | `--split --duration-s 360 --seed 12` | 331 | 105 | 477,746 | 102,638 | |
| `5b53187` | `--rollouts --sick --duration-s 360 --seed 13` | 307 | 152 | 472,902 | 101,093 | |
| `5b53187` | `--shards 4 --operations 2 --seed 14` | 8 | 115 | 264,666 | 72,853 | |
| `1e2cfda` | `--shards 4 --duration-s 330 --disasters 1 --seed 11` | 180 | 81 | 422,867 | 70,050 | |
| `1e2cfda` | `--split --duration-s 300 --seed 12` | 277 | 84 | 423,682 | 96,853 | |
| `1e2cfda` | `--rollouts --sick --duration-s 300 --seed 13` | 284 | 167 | 428,994 | 98,827 | |

The runs with `--rollouts` had a `--publish-pause-s` of 0.5, or 0.3 at `628bd8a`. Four shorter runs tried the new options out. One ended on
a bug in the checker, and in one the shell that had started it hung up on two paused readers. Under faults few publishes can
be held to freshness: 3 to 68 in a run.

- **Freshness.** A publisher was interrupted too late to cancel, and reported success without waiting for readers to move. 109 lookups then
  got the version before, for up to 0.8 s. It now waits about 3 s, and otherwise says `unknown_outcome`. Waiting the full 15 s would hold up Ctrl-C.
  The runs at `1e2cfda` have the fix, and held 37 publishes to freshness.
- **Healing.** The disaster with stale nodes wipes one disk of each shard. There were five shards, and all five disks were among the nine
  witnesses. So the leader had no proof and awaited them, [as documented](../docs/operate/recovery.md), and reads went on. The check was wrong: it assumed that
  no administrator is ever needed, which holds only up to four shards. The run was ended by hand with one
  publish unresolved, so its record also shows a version that no publisher was told of.

The disaster still wipes the same disks. If they were most of the witnesses, `sheaf recover` must now await exactly those. Their loss is
accepted, and then the cluster must heal with every version. Otherwise it gets no help, as before. An accepted loss skips a million
numbers, so the foreign cluster's version rose from 500,000 to 500,000,000 to stay ahead.

A seed does not fix the timing, and seed 11 did not wipe most witnesses again. So one more run at `1e2cfda` had a temporary edit that
wiped five of the nine on purpose, once with etcd lost and once with it restored. Both losses were named and accepted, and no rule
was broken in 89,296 lookups.

## Earlier runs

All were of format 1, before the checker had its [disasters](checking-recovery.md), which that code fails.

**No run broke a promise or any other rule.** The first two columns are the commands of `make check`, with 12 minutes of
faults in place of its hour. The third is `make check-hosts`. Those three shared 24 cores of an AMD EPYC virtual machine.

| | Faults | Live operations | [Emulated hosts](../tests/checker/README.md#faults-on-emulated-hosts) | [11 machines](scaling-at-d8e12f5.md#the-promises-on-separate-machines) |
|---|---|---|---|---|
| Commit | `5bcb459` | `5bcb459` | `5bcb459` | `0aefe36` |
| Length | 12 minutes | All 27 operations | 3 minutes | 21 minutes |
| Faults | 595 | 12 | 22, with 6 power cuts of all hosts | 34, and 81,170 clock steps |
| Versions published | 245 | 227 | 46 | 842 |
| Lookups | 951,792 | 383,156 | 47,292 | 3,261,061 |
| IDs checked | 110,170,245 | 63,880,911 | 12,504,019 | 284,469,104 |
| Versions read in full | 89 | 95 | 26 | 16 |
| Of those, from one replica a shard with no control plane | 8 | | | 3 |
| Longest overrun of a deadline | 39 ms | 61 ms | 23 ms | 77 ms |
| Longest return to full health | 5.3 s | | 3.4 s | Not timed for most faults |
| Owed lookups that failed | 0 of 170,419 | 0 of 109,840 | 0 of 8,045 | 0 of 778,637 |
| Violations of the five promises | 0 | 0 | 0 | 0 |
| Violations of other rules | 0 | 0 | 0 | 0 |

The power cuts of all hosts hit segments of about 10 MB, which are written past the page cache. In
[30 more cuts](outside-checker.md#power-cuts-after-direct-writes) at `ade52a0`, with segments of 127 KiB to
147 MiB, each replica alone then served every row.

At `acb8028`, 40 minutes with 2,034 faults broke no rule, and none of 564,870 owed lookups failed; 10,000 seeds of
[the simulation](../tests/sim/README.md) passed too. Its other two runs each found a bug, and
[both are fixed](outside-checker.md#clocks-that-go-back). At `bb83948`, the checker caught all 11 planted bugs.

## A zone is cut off

At `4f28946`, one zone's routers, shard nodes and control machine were cut off silently for 25 s of a 45 s probe, while its
rankers went on. **All four runs passed the gate at a deadline of 100 ms, and no answer was wrong.**

| Zone cut off | Max rate, requests/s | Offered | On time | The cut zone's rankers | Those, in the cut's first second | Full replication, after the heal |
|---|---|---|---|---|---|---|
| A | 2,400 | 1,440 | 99.81% | 99.42% | 93% | 0.9 s |
| B | 2,400 | 1,440 | 99.91% | 100% | 100% | 0.9 s |
| C, with the leader | 4,400 | 2,640 | 99.59% | 99.79% | 98% | 1.3 s |
| A | 4,400 | 2,640 | 99.72% | 99.46% | 92% | 1.0 s |

The max rate is the highest probe of 6 s that passed. It rose once [a slow rankers' machine](outside-checker.md#the-loss-of-a-zone)
was replaced. The probes have the workload's pauses, but no publishes.

The runs used [`machine.py`](../bench/README.md#separate-machines), `kestrel` at `--scale 0.1`, 45 x 3 shards and TLS, on 31
[virtual machines](scaling-at-d8e12f5.md#separate-machines) of uneven speed, joined by tunnels. Each zone had three shard machines of 4 cores,
four routers of 3, a control machine of 2, and two machines of 4 with 8 rankers each. One more ran the publisher's ranker.
