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

## Leads that nobody followed

- When every disk filled, two replicas still lost their seats for a full disk. The shard then lay in two zones until the nodes restarted.
- With etcd lost and only a wiped node up, a new reader probably gets `not_found`.
- Routers probe nodes as clients, so a node that is full of callers might look unreached.
- A rebalance of some models that commits late might reset the cluster's shard count.

## The long checks

All ran beside builds and other tests, at loads of up to 190.

| Check | Commit | Result |
|---|---|---|
| The hour of `make check` | `656baec1` | No rule broken, in 2,004 faults and 812 versions |
| The 293 checks of earlier bugs | `656baec1` | 292 passed. `silent-shard-blocks-router` stopped in its set-up: it looks rows up straight after sending `SIGSTOP`, and got them all. |
| 60 checks of hangs and promises, without those on pods or crowds | `656baec1` | All passed |
| `make check-upgrade` | `656baec1` | All 12 upgrades passed, and the one with spoilt files |
| `make check-hosts` | `6217759d` | No rule broken |
