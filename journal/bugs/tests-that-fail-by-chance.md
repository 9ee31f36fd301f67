# Tests that failed by chance

**Found by** a model tester, who ran the suites side by side on four cores, with few ports, and with random stops.

| Test | Cause | Change |
|---|---|---|
| `GoesOnWithoutADeadReplicaAndSaysSo`, `AServerThatHasGoneIsUnavailable`, the S3 server, moved servers | A freed port went to another test. | The port is held. |
| `AHeldVersionIsOnlyComing…` | The same, and every test's cluster had one name. | Each has its own. |
| `DelayedBulkDataArrivesWhole` | A stop cut one `recv` short. | It loops. |
| Three of `ReadPathTest` | A lookup waits only 1 s for its version. | They share a fourth's one retry, and print the error. |
| `UnfinishedFramesOfManyReaders…` | Not traced. By reading: under TSan its handshakes outlast the 2 s after which stalled callers are dropped, so the last found room, and waited for ever. | All shake hands first, and the wait has an end. |
| Copies of paused nodes' folders | `SIGSTOP` returns before the threads stop. | `freeze` waits for them. |
| The checker's rolling restart | Fifteen steps had one command's 120 s. | Each step has them. |

Another model reviewed these, and found two looser. The three lookups retried after any error, and now only after `version_unavailable`. A rolling restart may take longer in all,
though one that stands still fails as before.

etcd's logs of finished clusters took 9.5 GB, and are now deleted when a worker leaves a file. CI runs at most 16 clusters, and two simulations, at once.
