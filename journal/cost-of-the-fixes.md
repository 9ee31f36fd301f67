# What the fixes since 6ff5b9c cost

Each bug's own entry has the reason. All were kept whatever they cost.

## Speed

`6ff5b9c` and `b42d6e3` ran alternately, three times each, on an otherwise idle Zen 3 machine with 32 processors. No answer was wrong, and no run was void.

```sh
sheaf-bench generate kestrel kestrel
sheaf-bench run kestrel --rate 1000
taskset -c 0-23 sheaf-bench run kestrel --insecure --client-cores 10 --router-cores 2 --rankers 102 --rate 8000 --stop-early
```

| | `6ff5b9c` | `b42d6e3` |
|---|---|---|
| 1,000/s with TLS: the gate | Passed three times | Passed three times |
| The same: p99, ms | 5.3; 4.7; 4.9 | 4.7; 4.7; 5.0 |
| The same: CPU for a request, us | 4,551; 4,002; 4,255 | 4,167; 4,022; 4,708 |
| 8,000/s: the gate | Passed; **failed**; passed | **Failed**; passed; **failed** |
| The same: on time in the worst cut-over, % | 99.33; 98.31; 99.27 | 96.46; 99.81; 97.04 |
| A full publish to an idle 60 x 3 cluster, ms | 3,276; 3,534; 4,120 | 3,512; 3,466; 3,792 |
| The delta after it, ms | 583; 685; 571 | 661; 693; 726 |
| `cluster up`, ms | 2,501; 3,734; 2,332 | 3,213; 3,324; 3,231 |

A delta is probably about 0.1 s slower. The new code's misses at 8,000/s were more and deeper, but three runs cannot tell that from noise. The first failure of each
commit had the most stolen CPU, 0.20 and 0.27 cores. Memory was not touched beforehand, as it was for [the headline figure](../docs/reference/performance.md), and neither
commit came near that. gRPC's new server was not timed.

The run at 1,000/s was repeated in the same way with `9a44b16`, which has [the checks of memory](checking-memory.md#cost) and paced uploads.

| | `6ff5b9c` | `9a44b16` |
|---|---|---|
| The gate | Passed three times | Passed three times |
| On time, % | 100; 100; 99.99 | 99.99; 99.99; 99.99 |
| p99, ms | 5.3; 4.9; 5.6 | 5.9; 5.1; 5.0 |
| Shard nodes' CPU for a request, us | 2,809; 2,544; 2,613 | 2,953; 2,727; 2,826 |
| The full version reaches every client, s | 4.4; 4.3; 4.5 | 5.2; 4.6; 4.9 |
| The slowest of three deltas does, s | 1.6; 1.6; 1.5 | 1.5; 1.4; 1.6 |

`eac4a8c` passed that gate in two runs of three, with 99.99% and 99.9% on time and a p99 of 5.0 and 5.4 ms. In the third pair the host withheld CPU, and both
commits failed: 77% were on time, and 75% for `6ff5b9c`.

`3d46e2c` ran in the same way, each run followed by `bench/publishing.py kestrel --deltas 3 --retire-wait 1 --rate 1000`. Its second run waited longest for the host's CPU.

| | `6ff5b9c` | `3d46e2c` |
|---|---|---|
| The gate | Passed three times | Passed three times |
| On time, % | 100; 100; 99.97 | 100; 99.92; 100 |
| p99, ms | 4.5; 4.8; 4.7 | 4.7; 7.2; 4.8 |
| Shard nodes' CPU for a request, us | 2,513; 2,458; 2,412 | 2,714; 3,052; 2,671 |
| A full publish to an idle cluster, s | 3.3; 3.2; 3.5 | 3.4; 3.8; 4.0 |
| The median of three deltas, s | 0.69; 0.70; 0.71 | 0.72; 0.72; 0.83 |

`21924a3` ran likewise. One run of each commit was void, since the host withheld 1.64 and 0.49 cores.

| | `6ff5b9c` | `21924a3` |
|---|---|---|
| The gate | Passed; **failed, void**; passed | **Failed, void**; passed; passed |
| On time, % | 99.99; 99.30; 99.78 | 96.63; 100; 100 |
| p99, ms | 4.8; 11.1; 6.1 | over the deadline; 4.7; 4.5 |
| A full publish to an idle cluster, s | 3.1; 3.0; 3.3 | 3.3; 3.2; 3.2 |
| The median of three deltas, s | 0.65; 0.76; 0.66 | 0.95; 0.72; 0.72 |

`36575de`, which verifies cached rows twice, ran without the publishes. The first pair was void, since the host withheld 0.47 and 0.67 cores.

| | `6ff5b9c` | `36575de` |
|---|---|---|
| The gate | Passed, void; passed; passed | **Failed, void**; passed; passed |
| On time, % | 99.90; 100; 100 | 99.82; 100; 99.99 |
| p99, ms | 7.7; 4.5; 4.8 | 8.9; 5.2; 5.1 |
| Clients' CPU for a request, us | 792; 654; 708 | 875; 759; 766 |

## Formats and protocol

| Change | Entry |
|---|---|
| The level is 3. The catalog gains tickets, commands, cancels, served numbers and their metadata: at most about 7 KiB, and 210 KB for each model. | [level-three](level-three.md), [tickets](tickets.md), [ordering-commands](ordering-commands.md) |
| Each record in a node's `copies` ends with its manifest. | [survivor-damaged-catalog](bugs/survivor-damaged-catalog.md) |
| Nodes have new calls to confirm copies, to replay an upload and to recognise themselves. Views gain two fields. | [a-gate-before-deletion](a-gate-before-deletion.md), [copied-config-twin](bugs/copied-config-twin.md) |
| An export's files are marked in their headers' padding, and it has a file of metadata. | [export-partial-copy](bugs/export-partial-copy.md) |
| Heartbeats carry unheard seeds, a process's token and named numbers; routers' carry a revision, and their replies a lease. Drafts say whether they are reruns or exports. A shard call can be refused with `corrupt`. | [founding](bugs/blank-nodes-found-second-cluster.md), [clones](bugs/clone-answers-itself.md), [leases](bugs/router-trusts-cut-off-node.md), [checking-memory](checking-memory.md) |
| A finished part says whether it is an export's. Servers report the eight versions below the highest that a reader has seen. A router's frames can say that it is in doubt. gRPC has a `cluster` field each way. | [exports](bugs/old-export-takes-baseless-delta.md), [claims](bugs/refused-base-still-disarms-restore.md), [doubt](bugs/cut-off-together.md), [gRPC](bugs/grpc-remade-cluster-same-number.md) |
| Heartbeats name a catalog that the disk rules out, an offer of a copy says which bases the peer lacks, and a leader's notice lists its witnesses' disks. | [misfits](bugs/misfit-disk-delays-publishes.md), [repairs](bugs/repair-from-peer-without-base.md), [copies of a cluster](bugs/restore-drill-takes-over-live-cluster.md) |
| A command and a publish each make one more call. | [ordering-commands](ordering-commands.md) |
| `catalog-log` gains a stamp. Heartbeats and gossip name the nodes that a peer has answered. A status names nodes that still ask their seeds. A gRPC response has `in_doubt`. | [the log](bugs/upgrade-drops-catalog-log.md), [peers](bugs/peers-word-is-a-round-old.md), [seeds](bugs/new-cluster-awaits-stopped-seed.md), [gRPC](bugs/grpc-doubting-router-serves-stale.md) |
| A heartbeat's reply says how long it was held. New models' serials are random. An export's `SHA256SUMS` counts its files. The leader reads etcd five more times a second. | [leases](bugs/late-answer-outlasts-node-lease.md), [serials](bugs/restores-share-model-serials.md), [exports](bugs/export-list-cut-with-its-table.md), [etcd](bugs/hung-etcd-leader-renews-lease.md) |
| Heartbeats say whether a node has been called, and for how long a copy has lacked room. An offer has a base for each table. `ListModels` has `in_doubt`. | [reach](bugs/new-leader-hides-unreached.md), [repairs](bugs/drain-hangs-beside-pin-and-hold.md), [models](bugs/idle-router-lists-stale-models.md) |
| Heartbeats say whether a node has yet to store its seat. Cached rows are verified a second time, when their lookup is answered. | [checking-memory](checking-memory.md) has the time that takes |

## Availability

- A reader that reaches no node fails, even with every row cached. A publish within 2 s of a router's death waits out that router's lease.
- With etcd lost, one dead witness stops publishing until an administrator acts. With most witnesses down, and no leader that has proof, no node is ready, though all serve.
- Disk space returns a round trip later, and not while a replica is down or sick. An unreadable catalog delays a node's start by 10 s.
- A publish that replaces a table waits up to 30 s for a stand-in. An open delta keeps its base retained.
- A publish just after a node falls silent takes up to 3.25 s to return, and behind a router that never fills a large cache, 23 s. A drop or a discard takes 3 to 5 s beside a silent node, and 9 s with an election too.
- Gossip starts after 1.25 s without a leader, not 2.5 s, and the leader makes a handshake with each node every 30 s. Neither was measured at scale.
- A new cluster waits for all of its nodes' seeds. A cold start with a witness down waits 3 s more for proof.
- A node whose catalog is unreadable, and whose disk shows no owner, stays out until it is given an empty one. The drain of a node whose last copy is damaged waits until that version retires.
- With a node down at an election, the first publishes wait 6.75 s.
- With no leader, each node calls up to nine witnesses every second. With most witnesses down too, lookups succeed, but may spend seven eighths of their deadline asking around.
- An upload that fills a link is [paced](bugs/uploads-crowd-out-lookups.md), and takes [up to twice as long](bugs/pace-crawls-beside-bursts.md).
- A repair waits up to 2 s for a silent peer if no other has its bases. A leader that reaches only some nodes takes the others for broken.
- A connect takes 1 s longer if only one seed answers.
- Beside a node that has lost only the leader, a publish takes 1.9 s, not 0.2 s. A leader answers commands only within its lease, so renewals of over 0.8 s should delay them. With etcd delayed or lossy, a tester saw 12 to 19% fewer publishes, in four runs each, probably since the lease needs a quorum.
- `Describe()` makes one more call, and fails if nobody answers. `export`, `explain` and `clients` take 2 s longer beside a silent node. Draining a whole shard takes up to 4 s longer.
- A wholly cached snapshot lookup takes a round trip. A running client loses lookups with short deadlines for 250 ms, once, if its routers fall into doubt beside a silent node: when it is cut off with its zone, or most witnesses are silent and no leader has proof. A new client then takes 260 ms longer to connect.
- For 5 s after first dialling a silent server, a client's partial lookups end at their deadline. With two replicas of each shard paused, a tester's `sheaf lookup` took 5.6 s, against 0.2 s.
- After all of etcd was silent, a member that stays so can delay the next leader by 3 s.
- After a cut-off server's answer, a [snapshot asks another too](bugs/drop-gets-no-second-opinion.md), and any lookup [fails if the other is overloaded](bugs/limit-ends-second-opinion.md).
- With no leader, a router asks a node about a snapshot's version. Beside lookups of a dead shard, a tester's took 150 to 300 ms, against 9.
- With no cluster name, each connection to the controllers takes 2 s longer beside a silent one. A draft of four parts took 10 s, against 0.15.
- A mistyped drop or discard [can wait like a real one](bugs/second-drop-says-gone-early.md).
- Many layouts of input need `--skip`. The changelog lists them.
