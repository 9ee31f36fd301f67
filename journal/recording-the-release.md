# A record, and the long checks, before release 0.2.0

A model tester who wrote none of the code recorded `656baec1`, with a checker that uses none of Sheaf's code.

| | |
|---|---|
| Runs | 18, of 2 to 8 minutes, on 1 to 3 shards, on four cores of a machine at a load of 90 to 170. Four began as `cb1553f8`, and were upgraded under load. |
| Faults | 280, of 82 kinds: kills, cuts, moves and wrong clocks; power cuts; full, hung, dead and damaged disks; flipped bits in rows; restores |
| Checked | 3.86 million answers of C++, Python, PyTorch, gRPC, Go, Java and `cb1553f8`'s client, and 3,655 versions |
| Promises | 140 of the 261, most only in part. The checker named 35 errors that were planted in its records, once three plantings that changed nothing had been corrected. |
| Not tried | Suspension, clocks' rates, renewing certificates, rehearsals, XFS, and a shortage of descriptors |

No answer had a wrong byte or went back, and no confirmed version was lost. None was stale and unmarked, though that was not judged during a restore.

This time the record itself led to five bugs, where earlier finds had all come from reading:
[a false denial by a woken router](bugs/woken-router-denies-remade-model.md), [another during a restore](bugs/restore-denies-model-to-new-reader.md),
[a needless mark](bugs/dropped-model-marks-model-list.md), and rollbacks that fail [with no inodes](bugs/rollback-fails-without-inodes.md) or [after deltas on full disks](bugs/deltas-eat-rollback-reserve.md).
Two had been flagged in earlier records, and left unexplained. So a single flag in millions of answers was worth tracing.

The tester put its other flags down to its recorder or to load, and eased three rules. It allows 5 s after a partition before a mark is needless. It no longer judges a publish with 2 s of patience, or the time of a PyTorch call.

## Repeated after the fixes

Two more model testers, who wrote no fix, ran the same recorder. `a3503442` is the last change to the product.

| Commit | Faults | Versions | Answers | Planted errors caught | Rules broken |
|---|---|---|---|---|---|
| `79d0d032`, two runs | 102 | 1,057 | 1,278,786 | 123 of 123 | None |
| `a3503442` | 56 | 699 | 728,657 | 62 of 62 | Three flags of [a survivor that had moved and was not found](bugs/survivor-not-found.md), which is a known issue. Three of the recorder's own crash, which left one of its two clusters without probes of edge cases. |

Again no answer had a wrong byte or went back, and no confirmed version was lost. The recorder only notes a lookup that was owed and failed, so a pass shows nothing of availability.

## Leads that nobody followed

- After random TCP resets had ended, a router failed some lookups for 6 s more.
- With no leader, an export just after `cluster start` finds no seed, for about 0.5 s.
- A router that starts beside a spare with a clone's catalog keeps that catalog, and stays unready until it restarts.
- A node with 600 tables that `cb1553f8` had filled refused even a smaller publish for 12 s after its upgrade.
- A sealed save that loses a whole rank's folder, and is sealed again beside new files, passes as a draft with fewer parts.
- When every disk filled, two replicas still lost their seats for a full disk. The shard then lay in two zones until the nodes restarted.
- With etcd lost and only a wiped node up, a new reader probably gets `not_found`.
- Routers probe nodes as clients, so a node that is full of callers might look unreached.
- A rebalance of some models that commits late might reset the cluster's shard count.

## The long checks

All ran beside builds and other tests, at loads of up to 270.

| Check | Commit | Result |
|---|---|---|
| The hour of `make check` | `656baec1` | No rule broken, in 2,004 faults and 812 versions |
| The 293 checks of earlier bugs | `656baec1` | 292 passed. `silent-shard-blocks-router` stopped in its set-up: it looks rows up straight after sending `SIGSTOP`, and got them all. |
| 60 checks of hangs and promises, without those on pods or crowds | `656baec1` | All passed |
| `make check-upgrade` | `656baec1` | All 12 upgrades passed, and the one with spoilt files |
| `make check-hosts` | `6217759d` | No rule broken |
| `make test-kubernetes`, built at `-O1` | `7a7fdf4b` | Passed |
| `make check-planted` | `7a7fdf4b` | 27 of 28 caught. `restarted-witness-leases` no longer planted anything. It was rewritten, and caught at `79d0d032`. |
| The 102 checks of losses, wrong answers, holes and crashes | `79d0d032` | All passed |
| 10,000 seeds | `a3503442` | [One fails](seeds-that-fail.md#the-last) |
