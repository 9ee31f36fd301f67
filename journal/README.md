# The journal

Each entry has one design decision: the problem, the options with their numbers, and what failed. An entry speaks of the code as it was on its
date, and [the manual](../README.md#documentation) of today's. [experiments/](../experiments/README.md) has the programs and the designs that lost.

## Read these first

These twenty, in this order. In the tables that follow, "Today" says whether an entry still stands, and **0.3.0** marks those that this release replaced or revised.

| Entry | Says |
|---|---|
| [one-catalog](one-catalog.md) | Why one document says what should exist, and nodes fit their disks to it |
| [witnesses](witnesses.md) | Why a leader trusts the nodes, and not etcd |
| [whole-copies](whole-copies.md) | When a version is durable |
| [paged-layout](paged-layout.md) | How versions share memory |
| [many-writers](many-writers.md) | Why deltas do not conflict |
| [inputs-that-look-alike](inputs-that-look-alike.md) | Which broken saves can be told from sound ones |
| [one-read-call](one-read-call.md) | How a call is pinned to a version |
| [version-floor](version-floor.md) | How answers stay in version order |
| [answers-in-doubt](answers-in-doubt.md) | Why a last survivor answers, with a mark |
| [one-rule-for-leases](one-rule-for-leases.md) | What makes an unmarked answer fresh |
| [where-the-time-goes](where-the-time-goes.md) | How far 0.2.0 was from the limits of its hardware, and why |
| [flights](flights.md) | Why the read path was rebuilt as one state machine |
| [overload-rules](overload-rules.md) | Why readers, and not servers, refuse lookups |
| [datagrams-measured](datagrams-measured.md) | Why TCP stayed, though datagrams were built |
| [plans-for-quiet-rankers](plans-for-quiet-rankers.md) | Why memory is spent to save calls |
| [last-runs-on-separate-machines](last-runs-on-separate-machines.md) | What happened on 499 machines |
| [figures-at-0.3.0](figures-at-0.3.0.md) | Where this release stands against each target, and where its time goes |
| [a-fair-benchmark](a-fair-benchmark.md) | How Sheaf is compared with Valkey |
| [simulation](simulation.md) | How the control plane runs under seeded faults |
| [outside-checker](outside-checker.md) | How the promises are judged from outside |

## The read path

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [verdicts-and-their-evidence](verdicts-and-their-evidence.md) | 2027-01-09 | A reader's outage follows from present facts, it keeps a model from its first answer, and its searches back off. | `src/view/directory.h` | Stands |
| [view-simulation](view-simulation.md) | 2027-01-09 | A simulation runs the real `Directory`, and compares running readers with new ones. | `tests/view_sim` | Stands |
| [flights](flights.md) | 2027-01-10 | One state machine takes a lookup to its answer, and a reader is its own last router. | `src/flight`, `src/driver` | Stands |
| [a-rankers-latency](a-rankers-latency.md) | 2027-01-10 | Clients report a histogram and whom their slowest lookups waited for, and only late replies are dated. | `src/flight/wait_recorder.h`, `src/cli/commands/blame.h` | Stands |
| [datagram-keys](datagram-keys.md) | 2027-01-10 | A server derives each reader's keys from its own secret, and judges three certificates for each pass. | `experiments/datagrams` | **0.3.0:** withdrawn, after [the measurements](datagrams-measured.md) |
| [datagram-transport](datagram-transport.md) | 2027-01-10 | Servers keep replies for a moment, silence brings only a question, and each call answers for its share of the window. | `experiments/datagrams` | **0.3.0:** withdrawn, after [the measurements](datagrams-measured.md) |
| [datagrams-measured](datagrams-measured.md) | 2027-01-10 | With one wake-up a lookup, datagrams cost a few percent less than TCP and pass the same full runs, so TCP is the only transport. | `src/wire/stream_transport.h` | Stands |
| [one-read-call](one-read-call.md) | 2027-01-07 | Routers and shard nodes answer one call, pinned by a version's identity. | `src/model/shard_call.h` | Stands |
| [answers-in-doubt](answers-in-doubt.md) | 2027-01-08 | An answer is marked unless a server under lease confirmed its version. | `src/flight/confirmer.h`, `tests/checker/freshness.py` | Stands |
| [batching](batching.md) | 2027-01-05 | One queue, and one call to a shard for a whole batch. | `src/flight/admission.h` | **0.3.0:** [flights](flights.md) replaced the queue |
| [cost-of-a-row](cost-of-a-row.md) | 2027-01-05 | Replies stay in their buffers, and are copied once. | `src/batch` | Stands |
| [version-floor](version-floor.md) | 2027-01-05 | Answers are handed over in version order. | `src/client/version_gate.h` | Stands |
| [quiet-rankers](quiet-rankers.md) | 2027-01-07 | Servers and clients wake less often. | `src/net/wake_moderator.h` | Stands for shard nodes |
| [a-routers-cycle](a-routers-cycle.md) | 2027-01-08 | A router reads everything, sends and answers, with one wait. | `src/flight/admission.h` | Stands |
| [one-beat](one-beat.md) | 2027-01-09 | Routers and nodes that work on one beat wake nodes less often. | `experiments/servers-cost` | **0.3.0:** replaced by [tuning-flights](tuning-flights.md) |
| [tuning-flights](tuning-flights.md) | 2027-01-10 | Nodes and routers work on one beat, and readers spread only from a node that has its own processor. Other changes gained too little. | `src/base/beat.h`, `src/model/load_meter.h` | Stands |
| [a-router-that-rests](a-router-that-rests.md) | 2027-01-10 | A router sends for a third of its time at most, even for hurried lookups. | `src/flight/admission.cc` | Stands |
| [a-measured-pace](a-measured-pace.md) | 2027-01-09 | Each serving thread measures how fast to ask memory for rows. | `experiments/gather-pace` | **0.3.0:** stands, with [other paces](rows-stay-packed.md) |
| [earlier-figures](earlier-figures.md) | 2027-01-09 | The rates of earlier commits, with a busy client and overload. | `bench/results` | Replaced |
| [a-lone-lookup](a-lone-lookup.md) | 2027-01-08 | The caller sends a lone lookup's calls, and the client's thread wakes once. | `src/driver/driver.h` | **0.3.0:** stands, and [flights](flights.md) add a seat |
| [a-rankers-cold-memory](a-rankers-cold-memory.md) | 2027-01-09 | The output is fetched ahead, and a caller borrows the worker's buffers. | `src/batch/row_copier.h`, `src/base/bytes.h` | Stands |
| [lean-routing](lean-routing.md) | 2027-01-07 | The mixed path stays, and routed IDs go as they are. | `src/batch` | Stands |
| [leaving-slow-routers](leaving-slow-routers.md) | 2027-01-07 | Clients make detours around slow routers. | `src/flight/contacts.h` | **0.3.0:** rules replaced by [overload-rules](overload-rules.md) |
| [upkeep-below-lookups](upkeep-below-lookups.md) | 2027-01-10 | Handshakes have a thread of low priority, and no event makes all nodes dial at once. | `src/net/handshake.h`, `src/shard/census.h` | Stands; open for restarts on shared cores |
| [pacing-dials](pacing-dials.md) | 2027-01-10 | Spare links take a small share of a reader's time, and it earns one to each wide shard. | `src/flight/dialling.h` | Stands; open where many processes share a core |
| [a-table-on-demand](a-table-on-demand.md) | 2027-01-10 | `--breakdown` prints where the time goes, beside floors from the same cores. | `bench/breakdown.h`, `bench/floors.h` | Stands |
| [cheaper-handshakes](cheaper-handshakes.md) | 2027-01-10 | OpenSSL lists fewer algorithms, and checks each certificate against its authority once. | `src/net/lean_library.h` | Stands |
| [connection-storms](connection-storms.md) | 2027-01-09 | Clients dial in turn and wait for slow servers, which greet the newest first. | `src/flight/dialling.h`, `bench/fleet.h` | **0.3.0:** pace replaced by [pacing-dials](pacing-dials.md) |
| [read-policy](read-policy.md) | 2027-01-07 | A few rules for hedging and overload, judged by simulation. | Gone | **0.3.0:** replaced by [flights](flights.md) and [overload-rules](overload-rules.md) |
| [partition-simulation](partition-simulation.md) | 2027-01-08 | Readers are simulated under partitions, against a leader that keeps only its contract. | `tests/read_sim` | Stands |
| [one-seam](one-seam.md) | 2027-01-08 | A healthy lookup is a short path, and all else is a `Recovery`. | Gone | **0.3.0:** replaced by [flights](flights.md) |
| [simpler-read-rules](simpler-read-rules.md) | 2027-01-08 | Batches share second opinions. The other rules stay. | Gone | **0.3.0:** replaced by [flights](flights.md) |
| [judging-open-calls](judging-open-calls.md) | 2027-01-09 | A gRPC call is judged before it has any effect, and again while it holds anything. | `src/grpc/connection.h` | Stands |
| [guarding-the-chart](guarding-the-chart.md) | 2027-01-09 | No Helm command or eviction changes a pod but through a guard that reads the live cluster. | `deploy/helm/sheaf` | Stands |
| [saying-why](saying-why.md) | 2027-01-07 | A failure's cause is kept with the peer. | `src/flight/accounts.h` | Stands |
| [pooling](pooling.md) | 2027-01-07 | The reader pools, not the shard nodes. | `src/batch/pooler.h` | Stands |
| [quantised-rows](quantised-rows.md) | 2027-01-08 | PyTorch's packed rows are element types, round as they do there, and are never guessed. | `src/batch/lanes.h`, `src/input/quantised.h` | Stands |
| [transport](transport.md) | 2027-01-05 | Frames of our own over TCP, with TLS on buffers. | `src/net` | **0.3.0:** stands, but for [the records](sealed-records.md) |
| [cold-calls](cold-calls.md) | 2027-01-08 | A reply is framed where it lies, and OpenSSL stays. | `src/net` | **0.3.0:** replaced by [sealed-records](sealed-records.md) |
| [a-calls-cold-hops](a-calls-cold-hops.md) | 2027-01-10 | A node waits for fewer cache misses before its gather. | `src/shard/read_path.cc` | Stands |
| [sealed-records](sealed-records.md) | 2027-01-10 | OpenSSL shakes hands, and Sheaf seals the records. | `src/net` | Stands |
| [quicker-ciphers](quicker-ciphers.md) | 2027-01-10 | Debian 12 has no quicker cipher, and no pass over a reply can go. Zen 3 could save 50 to 100 us with later libraries. | `src/net/aead.cc` | Stands |
| [code-layout](code-layout.md) | 2027-01-10 | Ordering and link-time optimisation gain 2% at most. A profile-guided build gains about 4%, and is not used. | `CMakePresets.json` | Stands |
| [the-hello](the-hello.md) | 2027-01-07 | Each connection begins by naming its cluster, role and level. | `src/net/hello.h` | Stands |
| [level-5](level-5.md) | 2027-01-10 | Only 0.2.0's level is still admitted, and calls and replies grow without it noticing. | `src/model/identity.h` | Stands |
| [in-a-memory-cgroup](in-a-memory-cgroup.md) | 2027-01-09 | Peaks of nodes and routers in a real container, with many tables and models. | `src/base/memory_ledger.h` | Stands |
| [memory-limits](memory-limits.md) | 2027-01-09 | What grows quickly is counted first, and the rest is measured. | `src/base/memory_ledger.h` | Stands |
| [ending-grpc-connections](ending-grpc-connections.md) | 2027-01-09 | A router gives notice, when it stops and, behind its last answer, when another has started. | `src/grpc/connection.h` | Stands |
| [one-door-for-grpc](one-door-for-grpc.md) | 2027-01-07 | gRPC is served over nghttp2, with Sheaf's own listener and keys. | `src/grpc` | Stands |
| [routers-or-direct](routers-or-direct.md) | 2027-01-05 | Routers were the default path. | Gone | Replaced by [the mixed path](one-read-call.md) |
| [holding-back](holding-back.md) | 2027-01-08 | Clients hold back only for lasting overload, and judge calls by their size. | Gone | **0.3.0:** replaced by [overload-rules](overload-rules.md) |
| [overload-rules](overload-rules.md) | 2027-01-10 | Readers send the share that servers ask for, bound what they have in flight, and hedge away from no busy server. | `src/flight/pacing.h` | Stands, with [another window](holding-back-while-it-helps.md) |
| [holding-back-while-it-helps](holding-back-while-it-helps.md) | 2027-01-10 | A reader bounds its lookups only once all are late, and judges servers by when their replies arrived. | `src/flight/pacing.cc` | Revised by [defences-near-the-peak](defences-near-the-peak.md) |
| [defences-near-the-peak](defences-near-the-peak.md) | 2027-01-10 | A short queue is no reason to spread, refuse, detour or hedge. Readers heed shares only while they lose lookups. | `src/flight/pacing.cc` | Stands |
| [overloaded-rankers](overloaded-rankers.md) | 2027-01-10 | A window opens once a third of the flights keep missing, and spares no lookups that miss too. A busy client merges sooner. | `src/flight/pacing.cc` | Stands |
| [few-large-nodes](few-large-nodes.md) | 2027-01-08 | Queues put hedges off, and readers leave a crowded replica by chance. | `src/flight/contacts.h` | **0.3.0:** revised by [overload-rules](overload-rules.md) |
| [replica-choice-and-hedging](replica-choice-and-hedging.md) | 2027-01-05 | One replica for each reader, with hedges and steering. | Gone | Rules replaced by [the read policy](read-policy.md) |
| [overload](overload.md) | 2027-01-05 | The limit on work in flight adapts. | Gone | **0.3.0:** replaced by [overload-rules](overload-rules.md) |
| [quiet-clients-overload](quiet-clients-overload.md) | 2027-01-06 | Quiet clients save few hedges. | `src/flight/hedging.h` | Revised by [the read policy](read-policy.md) |
| [a-paused-router](a-paused-router.md) | 2027-01-05 | Batches wait for a free thread, and probes escort lookups. | Gone | Escorts [removed](one-read-call.md) |
| [a-slow-network](a-slow-network.md) | 2027-01-06 | Outliers were hedged early. | Gone | Replaced by [the read policy](read-policy.md) |
| [uneven-cores](uneven-cores.md) | 2027-01-06 | Slow threads and replicas got less work. | Gone | [Removed](one-read-call.md) |
| [sharing-a-batch](sharing-a-batch.md) | 2027-01-05 | Several threads shared a batch at light load. | Gone | [Removed](one-read-call.md) |

## Caches and cut-overs

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [a-short-grace](a-short-grace.md) | 2027-01-10 | A small delta has a short grace, in which each client follows it at its own moment. | `src/control/grace.h`, `src/hot/cache_upkeep.h`, `src/writer/sender.h` | Stands |
| [lighter-versions](lighter-versions.md) | 2027-01-10 | A delta notes what it displaced, sweeps read less and take turns, and `online` is measured. | `src/store/snapshot.h`, `src/store/layer_reader.h` | Stands |
| [why-cut-overs-were-late](why-cut-overs-were-late.md) | 2027-01-10 | The loaders were innocent: a pause that lasted too long, and routers that asked every node what had changed. | `src/hot/change_book.h`, `src/cluster/process_lock.h` | Stands |
| [telling-caches-what-changed](telling-caches-what-changed.md) | 2027-01-10 | Nodes compare two versions, routers pass on the changed keys, and a cache shares its other rows. | `src/hot/change_book.h`, `src/cache/cached_rows.h` | Stands |
| [one-moment-for-a-cut-over](one-moment-for-a-cut-over.md) | 2027-01-08 | The leader names the moment at which all readers switch. | `src/model/cut_over.h` | **0.3.0:** stands, with [a shorter grace](a-short-grace.md) for small deltas |
| [publishing-beside-lookups](publishing-beside-lookups.md) | 2027-01-08 | Catalogs are decoded and written below the serving threads' priority. | `src/shard/controller_link.h` | Stands |
| [one-cache-for-all-readers](one-cache-for-all-readers.md) | 2027-01-07 | Routers learn what is hot, and tell clients. | `src/cache` | Stands |
| [a-cache-that-pays](a-cache-that-pays.md) | 2027-01-08 | A quiet client caches only what saves much, or crowds a shard. | `src/cache/hot_list.h` | Stands |
| [a-cache-of-real-size](a-cache-of-real-size.md) | 2027-01-07 | A version waits for large caches, which refill by checksum. | `src/control/cache_warming.h`, `src/hot/cache_filler.h` | **0.3.0:** stands, but after a small delta [caches are told what changed](telling-caches-what-changed.md) |
| [tracing-a-cut-over](tracing-a-cut-over.md) | 2027-01-07 | Clients prepare one by one and switch together; catalogs go out in turns. | `src/model/version_news.h`, `src/control/leader.h` | Stands, at [the leader's moment](one-moment-for-a-cut-over.md) |
| [cut-over-grace](cut-over-grace.md) | 2027-01-07 | Servers tell of a version before they require it. | `src/model/version_news.h` | Stands, with [other times](one-moment-for-a-cut-over.md) |
| [cut-over-stalls](cut-over-stalls.md) | 2027-01-05 | Catalogs were paced by host. | Gone | Replaced by [turns](tracing-a-cut-over.md) |
| [hot-cache](hot-cache.md) | 2027-01-05 | Each engine learned its own cache. | Gone | Replaced by [one cache](one-cache-for-all-readers.md) |

## Placement

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [whole-lanes](whole-lanes.md) | 2027-01-10 | Every lane may hold every table, and a reader has a home lane and one other. | `src/flight/lane_preference.h` | Stands |
| [whole-lanes-on-separate-machines](whole-lanes-on-separate-machines.md) | 2027-01-10 | Whole lanes carry 250,000 requests/s at 100 ms, and 180 x 3 misses its aim. Readers remember stragglers, and the hedges' budget stays. | `bench/machines` | Open |
| [last-runs-on-separate-machines](last-runs-on-separate-machines.md) | 2027-01-10 | A stall is no queue, and a follower tries other sources. Hedges stay as they are. | `bench/machines` | Stands |
| [one-upload-for-all-lanes](one-upload-for-all-lanes.md) | 2027-01-10 | Lanes pull a writer's messages from each other, and all bulk copies yield by the link. | `src/shard/draft_follower.h` | Stands |
| [changing-lanes](changing-lanes.md) | 2027-01-10 | A new lane catches up in rounds beside deltas, and retained versions lose a removed one. | `src/control/lane_change.h` | Stands |
| [a-new-model-every-day](a-new-model-every-day.md) | 2027-01-09 | A new model takes its predecessor's plan and hot lists, and a first plan has lanes wherever they pay. | `src/control/plan_choice.h` | Stands |
| [rebalancing-in-passes](rebalancing-in-passes.md) | 2027-01-09 | A sender serves a few shards at a time, and leaves slow holders behind. | `src/shard/rebalance_splitter.h` | Stands |
| [relieving-full-nodes](relieving-full-nodes.md) | 2027-01-09 | New nodes host full nodes' shares until the old rows retire. | `src/control/hosts.h` | Stands |
| [parking-for-a-zone](parking-for-a-zone.md) | 2027-01-09 | Stand-ins are surveyed once for all shards, and open drafts count against their room. | `src/control` | Stands |
| [dealing-seats](dealing-seats.md) | 2027-01-08 | All open seats are dealt together, by a minimum-cost flow. | `src/control/deal.h` | Stands |
| [plans-for-quiet-rankers](plans-for-quiet-rankers.md) | 2027-01-07 | The planner minimises a quiet client's calls. | `src/planner` | Stands |
| [ending-the-waiting](ending-the-waiting.md) | 2027-01-08 | What the changes to the read path gain together, and shorter bursts in the gather. | `src/store/gather.cc`, `bench/perf.py` | Stands |
| [first-bursts](first-bursts.md) | 2027-01-09 | New buffers are touched before a socket is read into them, and a rebalance corrects a guessed plan. | `src/base/bytes.cc`, `src/planner` | Stands |
| [every-shape](every-shape.md) | 2027-01-08 | Cores are split by measured load, and repeats within a lookup make no ID hot. | `bench/shape.h`, `src/planner`, `src/hot/hot_list_keeper.h` | Stands |
| [cheaper-calls-by-plan](cheaper-calls-by-plan.md) | 2027-01-07 | Quiet clients gather on one replica, and the first plan may have lanes. | `src/flight/paths.h`, `src/planner` | Stands |
| [lanes-against-plain-hashing](lanes-against-plain-hashing.md) | 2027-01-05 | Lanes pay, though routers merge calls. | `src/planner` | Stands; its threshold does not |
| [placement-planner](placement-planner.md) | 2027-01-05 | Lanes and split plans spend memory to save calls. | `src/planner` | Objective [replaced](plans-for-quiet-rankers.md) |

## The shard node

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [kubernetes](kubernetes.md) | 2027-01-09 | Jobs of plain commands found a cluster once, and roll it a reserved zone at a time. | `deploy/helm/sheaf`, `src/control/reservations.h` | Stands |
| [checking-a-sweep](checking-a-sweep.md) | 2027-01-09 | A compaction reads each new chain back before the old files go. | `src/store/chain_check.h` | Stands |
| [arenas-give-blocks-back](arenas-give-blocks-back.md) | 2027-01-09 | A table with many free slots moves its rows out of its sparsest blocks. | `src/store/repack.h` | Stands |
| [coming-back-fast](coming-back-fast.md) | 2027-01-09 | A restart loads in parallel, current versions first, and a repair asks all peers at once. | `src/store/loader.h`, `src/shard/fetch_schedule.h` | Stands |
| [a-deltas-writes](a-deltas-writes.md) | 2027-01-09 | The witness record is still written whole. | `src/shard/witness.h` | Open |
| [list-of-copies](list-of-copies.md) | 2027-01-10 | Versions share their layers, and the list of copies is a base and edits. | `src/store/chain.h`, `src/store/list_file.h` | Stands |
| [room-for-deltas](room-for-deltas.md) | 2027-01-09 | A draft must leave each other model room for its deltas. | `src/protocol/model_room.h` | Stands |
| [ready-for-the-next](ready-for-the-next.md) | 2027-01-08 | A process is ready once its peers reach it, and it has all that they can give it. | `src/shard/catch_up.h`, `src/protocol/reachability.h` | Stands |
| [one-name-many-servers](one-name-many-servers.md) | 2027-01-09 | A configured name with several addresses is several servers. | `src/net/resolver.h` | Stands |
| [full-sized-checks](full-sized-checks.md) | 2027-01-09 | The calls that check an address fill a packet, each way. | `src/control/reach.h` | Stands |
| [checking-memory](checking-memory.md) | 2027-01-07 | Parity guards a node's rows and index, and a checksum each cached row. | `src/store` | Stands for the index |
| [a-crc-for-each-row](a-crc-for-each-row.md) | 2027-01-08 | A row in memory has a CRC, in place of its parity bit. | `src/store/slot.h` | Stands |
| [paged-layout](paged-layout.md) | 2027-01-07 | Versions share rows and index pages. | `src/store` | Stands, with [a smaller index](a-small-index.md) |
| [a-small-index](a-small-index.md) | 2027-01-07 | An index entry has 32 bits. | `src/store/table_view.h` | Stands |
| [rows-stay-packed](rows-stay-packed.md) | 2027-01-10 | No other layout of rows wins through deltas, so the gather's loop gets shorter. | `src/store/gather.cc`, `experiments/row-layout` | Stands |
| [private-index-seeds](private-index-seeds.md) | 2027-01-07 | Index hashes are private to a process. | `src/store`, `src/base/perfect_hash.h` | Stands |
| [sweeping-the-disk](sweeping-the-disk.md) | 2027-01-07 | Compaction copies only live records. | `src/store/sweep.h` | Stands |
| [setting-copies-aside](setting-copies-aside.md) | 2027-01-07 | A copy that cannot be read is kept. | `src/store/set_aside.h` | Stands |
| [a-gate-before-deletion](a-gate-before-deletion.md) | 2027-01-07 | A copy goes only when others confirm what replaces it. | `src/shard/deletion_gate.h` | Stands |
| [failed-reads](failed-reads.md) | 2027-01-07 | Only a wrong checksum is damage. | `src/store`, `src/shard` | Stands |
| [serving-before-the-checksum](serving-before-the-checksum.md) | 2027-01-07 | A copy may serve before its checksum is known. | `src/shard/copy_keeper.h` | Stands |
| [repair-by-rows](repair-by-rows.md) | 2027-01-05 | Nodes fetch the rows that they lack, with no orders. | `src/shard/copy_fetch.h` | Stands |
| [cost-of-a-publish](cost-of-a-publish.md) | 2027-01-05 | Uploaded rows go straight to their slots. | `src/store/staged_table.h` | Stands |
| [shard-node-threads](shard-node-threads.md) | 2027-01-05 | The agent never touches rows or the disk. | `src/shard/node_host.h` | Stands, with [other priorities](loading-priority.md) |
| [loading-priority](loading-priority.md) | 2027-01-05 | Loading gets a small, guaranteed share of a busy core. | `src/shard/shard_server.h` | Its last two sections stand |
| [cpu-quotas](cpu-quotas.md) | 2027-01-09 | Background work rests before it spends a CPU quota. | `src/base/cpu_pace.h` | Stands |
| [index-layout](index-layout.md) | 2027-01-05 | A table was one array under a perfect hash. | Gone | Replaced by [pages](paged-layout.md) |
| [gather-limits](gather-limits.md) | 2027-01-05 | The gather is a rolling pipeline of prefetches. | `src/store/gather.h` | Measured on [the old layout](index-layout.md) |
| [store-memory](store-memory.md) | 2027-01-05 | Folds kept memory level. | Gone | Replaced by [pages](paged-layout.md) |

## The control plane

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [one-catalog](one-catalog.md) | 2027-01-05 | One catalog, to which each node fits its disk. | `src/protocol/catalog.h`, `src/control` | Stands, sent as [patches](catalog-changes.md) |
| [whole-copies](whole-copies.md) | 2027-01-09 | A publish waits for a third copy while that advances. | `src/control/durability.h` | **0.3.0:** stands, unless a delta [asks for two copies](two-copies.md) |
| [spares-by-default](spares-by-default.md) | 2027-01-10 | The chart runs a spare in each zone. | `deploy/helm/sheaf` | Stands |
| [inherited-holders](inherited-holders.md) | 2027-01-09 | Holders pass from version to version, and a lost one is replaced. | `src/control/holders.h` | Stands |
| [one-test-of-fitness](one-test-of-fitness.md) | 2027-01-09 | One function says which nodes may take a duty. | `src/control/seating.h` | Stands |
| [catalog-changes](catalog-changes.md) | 2027-01-07 | Only what changed is stored and sent. | `src/control/catalog_store.h`, `src/protocol/catalog_changes.h` | Stands |
| [witnesses](witnesses.md) | 2027-01-07 | A leader needs proof from witnesses before any change. | `src/control/proof.h` | Stands |
| [one-rule-for-leases](one-rule-for-leases.md) | 2027-01-09 | A lease lasts 3 s from when most witnesses' own disks had stored nothing newer. | `src/shard/gossip.h`, `src/base/lease_clock.h` | Stands |
| [histories-that-look-alike](histories-that-look-alike.md) | 2027-01-09 | Only recorded descent, or an administrator, chooses between histories. | `src/control/proof.h`, `src/shard/gossip.h` | Stands |
| [undoing-each-rule](undoing-each-rule.md) | 2027-01-09 | Each of those rules has a test that fails without it. | `experiments/simulation-mutants` | Stands |
| [losses-audited](losses-audited.md) | 2027-01-10 | What became of each loss that was listed, seen or suspected at `cb1553f8`. | | Stands |
| [cold-starts](cold-starts.md) | 2027-01-08 | A restarted witness catches up before it counts, and a cold start moves the numbers to the clock. | `src/control/proof.h`, `src/control/numbering.h` | Stands |
| [founding-on-request](founding-on-request.md) | 2027-01-08 | Clusters are named, and only `sheaf init` founds one. | `src/control/init.h`, `src/cluster/local_init.h` | Stands |
| [a-restore-makes-a-new-cluster](a-restore-makes-a-new-cluster.md) | 2027-01-08 | Restored disks are stamped with a new founding, which readers follow. | `src/control/restore.h`, `src/view/cluster_judge.h` | Stands |
| [ordering-commands](ordering-commands.md) | 2027-01-07 | Each command is recorded, so a late copy does nothing. | `src/control/commands.h` | Stands |
| [tickets](tickets.md) | 2027-01-07 | Tickets order the attempts at a draft or a part. | `src/control` | Stands |
| [level-three](level-three.md) | 2027-01-07 | The level rises without stopping a rolling upgrade. | `src/control/catalog_store.h` | Replaced by [level 4](level-four.md) |
| [level-four](level-four.md) | 2027-01-08 | New behaviour waits for every server, and refusals carry reasons. | `src/control/levels.h`, `src/model/refusals.h` | Stands |
| [publishes-that-look-wrong](publishes-that-look-wrong.md) | 2027-01-07 | Inherited metadata and reruns without a key are no bugs. | `src/control` | Stands |
| [models](models.md) | 2027-01-07 | Models, holds and pins share one list of versions. | `src/control/models.h` | Stands |
| [rules-on-input](rules-on-input.md) | 2027-01-07 | The controller checks counts, shapes and retries. | `src/control/input_rules.h` | Stands |
| [ways-out](ways-out.md) | 2027-01-07 | A sick disk, log, clock or leader is left behind. | `src/control/fitness.h`, `src/shard/guarded_disk.h` | Stands |
| [etcd-client](etcd-client.md) | 2027-01-05 | A read before each write tells "failed" from "unknown". | `src/etcd` | Stands |
| [live-operations](live-operations.md) | 2027-01-05 | An operation asks afresh whether its next step is safe. | `src/control`, `src/cluster/rolling_restart.h` | Stands |
| [who-is-asking](who-is-asking.md) | 2027-01-07 | Calls are counted by caller, and history is in the catalog. | `src/net/callers.h`, `src/control/history.h` | Stands |
| [certificates](certificates.md) | 2027-01-05 | Rights are in certificates, and etcd has its own authority. | `src/pki`, `src/net/grant.h` | Stands |
| [revoking-certificates](revoking-certificates.md) | 2027-01-08 | Revocation lists travel in the file of authorities. | `src/net/revocations.h` | Stands |
| [losing-etcd](losing-etcd.md) | 2027-01-05 | A new leader waited for two replicas of a shard. | Gone | Replaced by [witnesses](witnesses.md) |

## Publishers and libraries

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [many-writers](many-writers.md) | 2027-01-10 | Deltas without a base all apply, and each writer names one after a rollback. | `src/control/writers.h` | Stands |
| [two-copies](two-copies.md) | 2027-01-10 | A delta may ask for two copies or three, and each slow node has a budget of waiting. | `src/control/stragglers.h` | Stands |
| [erasure](erasure.md) | 2027-01-10 | Every node has a model's whole list of erased IDs, in pages, and each seal applies it. | `src/control/erasure_rules.h` | Stands |
| [a-way-back](a-way-back.md) | 2027-01-10 | Versions are kept by age or for a reader in spare room, and one table can go back alone. | `src/control/retention.h` | Stands |
| [a-days-keys](a-days-keys.md) | 2027-01-10 | Old retry keys are in pages on the witnesses' disks. | `src/control/key_pages.h` | Stands |
| [files-that-look-whole](files-that-look-whole.md) | 2027-01-07 | Which damaged inputs leave evidence, and which cannot be told from sound ones. | `src/input` | Stands |
| [input-records](input-records.md) | 2027-01-08 | A trainer seals its save, and a table's input may not lose what it had. | `src/control/input_records.h`, `src/input/seal.h` | Stands, but for what a seal excuses |
| [rerun-deltas](rerun-deltas.md) | 2027-01-10 | A model remembers its last deltas exactly, and of the rest only the latest time. | `src/control/reruns.h` | Stands |
| [exact-seals](exact-seals.md) | 2027-01-09 | A seal's names are exact, and it records the times by which a publish judges its files. | `src/input/seal_check.h`, `src/input/sums_file.h` | Stands |
| [inputs-that-look-alike](inputs-that-look-alike.md) | 2027-01-09 | Input with two meanings is refused, unless one is an ordinary save. | `tests/bugs` | Stands |
| [input-rule](input-rule.md) | 2027-01-07 | A publish reads everything, or refuses it. | `src/input` | **0.3.0:** [loosened for IDs](declared-numbering.md), and otherwise stands [without its guesses](bugs/ids-in-settings.md) |
| [parquet-records](parquet-records.md) | 2027-01-07 | A Parquet folder's own records are obeyed. | `python/sheaf` | Stands |
| [declared-numbering](declared-numbering.md) | 2027-01-10 | Only what has a value for each row is taken for IDs, and `--numbered` settles the rest. | `src/input/bystanders.h` | Stands |
| [casting](casting.md) | 2027-01-10 | Rows are converted a chunk at a time, between any source and any use, with PyTorch's bits. | `src/input/conversion.h`, `src/input/float_rows.h` | Stands |
| [reading-pytorch](reading-pytorch.md) | 2027-01-07 | Pickles are parsed as data. | `src/input/pickle.h` | Stands |
| [reading-s3](reading-s3.md) | 2027-01-07 | S3 is a second storage under the same readers. | `src/s3` | Stands |
| [mirror](mirror.md) | 2027-01-10 | A client of both clusters copies differences that the source's nodes find, and keeps its state in the copy's versions. | `src/mirror/mirror.h` | Stands |
| [diff-and-export](diff-and-export.md) | 2027-01-07 | One listing call serves diffs and exports. | `src/writer/table_diff.h` | Stands |
| [upload-pipeline](upload-pipeline.md) | 2027-01-05 | Sender threads share one budget, and leave slow replicas behind. | `src/writer/uploader.h` | Stands |
| [publisher-priority](publisher-priority.md) | 2027-01-05 | The command runs at nice 10. | `src/cli` | Stands |
| [a-good-guest](a-good-guest.md) | 2027-01-07 | The library survives `fork()`, `exit()` and a full heap. | `src/client`, `src/base/fork_gate.h` | Stands |
| [torch-operator](torch-operator.md) | 2027-01-08 | The operator uses PyTorch's C interface, and each lookup depends on a write. | `src/pytorch` | Stands |
| [a-ranker-that-degrades](a-ranker-that-degrades.md) | 2027-01-10 | The operator connects in the background, gives partial answers, and reads options of the calling thread. | `src/pytorch` | Stands |
| [never-looking-up-twice](never-looking-up-twice.md) | 2027-01-10 | A backward pass gets its forward pass's answers, or fails. | `src/pytorch/tape.h` | Stands |
| [python-results](python-results.md) | 2027-01-05 | The client's threads never take the GIL. | `python` | Stands, but replies [are copied](one-read-call.md) |
| [java-and-go](java-and-go.md) | 2027-01-08 | The library's threads enter neither runtime, and a Go lookup waits in C only while few do. | `java`, `go` | Stands |
| [one-gate-for-every-call](one-gate-for-every-call.md) | 2027-01-09 | Descriptions, futures and tasks pass the version gate when the program gets them, and carry the mark of doubt or fail. | `src/client`, `src/capi`, `java`, `go` | Stands |
| [reading-trainer-files](reading-trainer-files.md) | 2027-01-05 | A list of suspect names decided what to refuse. | Gone | Replaced by [the input rule](input-rule.md) |

## Tests and the benchmark

| Entry | Date | Decision | Code | Today |
|---|---|---|---|---|
| [recording-every-interface](recording-every-interface.md) | 2027-01-09 | The promises were checked from outside, through all eight interfaces. | `tests/checker` | Stands |
| [recording-marks-and-restores](recording-marks-and-restores.md) | 2027-01-08 | A router vouches for no view that outranks its nodes'. | `src/view/currency.h` | Stands |
| [a-strict-checker](a-strict-checker.md) | 2027-01-07 | CI's checker judges freshness, deadlines and owed lookups. | `tests/checker` | Stands |
| [stricter-simulation](stricter-simulation.md) | 2027-01-07 | The simulation judges deletions, commands, bases and memory. | `tests/sim` | Stands |
| [simulation](simulation.md) | 2027-01-05 | The production control plane runs under seeded faults. | `tests/sim` | Stands |
| [outside-checker](outside-checker.md) | 2027-01-05 | Readers record first, and a model judges later. | `tests/checker` | Stands |
| [checking-recovery](checking-recovery.md) | 2027-01-07 | Disasters are scripted, with random actors. | `tests/checker` | Stands |
| [pinning-format-1](pinning-format-1.md) | 2027-01-07 | Tests open data that the first release stored. | `tests/golden` | Stands |
| [sanitizers](sanitizers.md) | 2027-01-05 | ThreadSanitizer ignores gRPC by thread. | `scripts/sanitized.sh` | Stands |
| [a-shorter-ci](a-shorter-ci.md) | 2027-01-08 | Tests are scheduled one by one, beside the builds. | `.ci/run` | Stands |
| [network-faults](network-faults.md) | 2027-01-05 | Faults hit all sockets of a process. | `bench/faults` | Stands, but netfilter's queue replaced the TUN device |
| [faults-for-datagrams](faults-for-datagrams.md) | 2027-01-10 | A datagram is diverted unless both of its ports are bystanders', and its owner is found when it is judged. | `bench/faults/udp_owners.h` | Stands |
| [local-cluster-processes](local-cluster-processes.md) | 2027-01-05 | Locks, not pid files, say who is running. | `src/cluster` | Stands |
| [a-fair-benchmark](a-fair-benchmark.md) | 2027-01-07 | The benchmark runs quiet rankers, on a trace that grows. | `bench` | Stands |
| [benchmark-harness](benchmark-harness.md) | 2027-01-05 | Answers are checked afterwards, by digest. | `bench` | Stands, with [other pacing](a-fair-benchmark.md) |
| [peer-clients](peer-clients.md) | 2027-01-05 | Valkey and memcached get tuned clients. | `bench/peer_clients.h` | Stands |
| [seeded-workloads](seeded-workloads.md) | 2027-01-07 | A row is a function of a seed. | `bench/seeded_rows.h` | Stands |

## Bugs

Each file in [bugs/](bugs/) tells how one bug was found, its cause, its fix, its test and the wrong guesses on the way. Those with one cause link to one account.
The manual lists [what is still open](../docs/reference/known-issues.md).

| Entry | Date | Records |
|---|---|---|
| [cost-of-the-fixes](cost-of-the-fixes.md) | 2027-01-07 | What the fixes since `6ff5b9c` changed in speed, formats, protocol and availability |
| [cost-of-closing-by-design](cost-of-closing-by-design.md) | 2027-01-08 | The main job before and after the fixes since `58e08e7` |
| [cost-of-release-0.2.0](cost-of-release-0.2.0.md) | 2027-01-09 | The main job before and after the fixes since `cb1553f8` |
| [recording-real-disks](recording-real-disks.md) | 2027-01-09 | An outside record through power cuts, failing disks, restores and upgrades |
| [recording-every-client](recording-every-client.md) | 2027-01-09 | An outside record with every client, clock steps, limits and models |
| [recording-the-release](recording-the-release.md) | 2027-01-10 | An outside record with 82 kinds of fault, and the long checks before release 0.2.0 |
| [seeds-that-fail](seeds-that-fail.md) | 2027-01-10 | Seven simulated runs that failed, and what became of each |
| [eased-tests](eased-tests.md), [input-tests-reviewed](input-tests-reviewed.md), [changed-tests-reviewed](changed-tests-reviewed.md) | 2027-01-07 | The verdict on each test that was eased after it failed |
| [durability-rules-undone](durability-rules-undone.md) | 2027-01-09 | Which test fails without each rule of durability |
| [later-tests-reviewed](later-tests-reviewed.md) | 2027-01-09 | The verdicts on tests that the fixes since `cb1553f8` changed last |
| [last-tests-reviewed](last-tests-reviewed.md) | 2027-01-10 | The verdicts on tests that changed just before the release |
| [outside-check-of-0.3.0](outside-check-of-0.3.0.md) | 2027-01-10 | What held and what failed when flights, lanes and online deltas were tried from outside |
| [recording-0.3.0](recording-0.3.0.md) | 2027-01-10 | An outside record with every client and both layouts, and the long checks before release 0.3.0 |
| [changes-reviewed-for-0.3.0](changes-reviewed-for-0.3.0.md) | 2027-01-10 | The verdicts on tests that changed since 0.2.0, and what got past its fixes for wrong answers |
| [second-pass-tests-reviewed](second-pass-tests-reviewed.md) | 2027-01-09 | The tests that became weaker after `50b1e735`, and which were restored |
| [suspected-outages](suspected-outages.md) | 2027-01-07 | Outages that were suspected, and what came of each |
| [suspected-losses](suspected-losses.md), [leads-audited](leads-audited.md) | 2027-01-08 | Which suspicions of a loss or a wrong answer were tried, and which were not |
| [holes-and-crashes-audited](holes-and-crashes-audited.md) | 2027-01-10 | The outcome of each security bug and crash, known or suspected |
| [tests-on-a-stalled-machine](tests-on-a-stalled-machine.md) | 2027-01-08 | How to find the tests that race a timer |
| [new-exceptions](new-exceptions.md) | 2027-01-08 | Why each exception that the guarantees have gained stays |
| [planted-bugs](planted-bugs.md) | 2027-01-08 | Two planted bugs got past random faults, so fixed drills bring their moments about |
| [what-callers-can-sway](what-callers-can-sway.md) | 2027-01-07 | Whether one caller's reports or one model's cache can harm the others |
| [pages-that-disagreed](pages-that-disagreed.md) | 2027-01-07 | How the manual's contradictions were settled |

## Past measurements

These decide nothing. [Performance](../docs/reference/performance.md) has the current figures.

| Entry | Date | Records |
|---|---|---|
| [baseline](baseline.md) | 2027-01-05 | The earliest commit that was measured |
| [figures-of-the-first-release](figures-of-the-first-release.md) | 2027-01-07 | `d8e12f5` on one machine |
| [scaling-at-d8e12f5](scaling-at-d8e12f5.md) | 2027-01-07 | `d8e12f5` on many machines |
| [what-breaks-first](what-breaks-first.md) | 2027-01-05 | What failed as that release's clusters grew |
| [checker-runs](checker-runs.md) | 2027-01-07 | Long runs of the outside checker, on that release's format |
| [a-run-at-full-size](a-run-at-full-size.md) | 2027-01-07 | What broke with 2.4 billion rows, and at 12 ms again |
| [mixed-path-on-separate-machines](mixed-path-on-separate-machines.md) | 2027-01-07 | The mixed path on many machines |
| [a-fleet-on-separate-machines](a-fleet-on-separate-machines.md) | 2027-01-09 | Growth, 2,500 rankers, 12 ms, paced uploads and a lost zone, on many machines |
| [where-the-time-goes](where-the-time-goes.md) | 2027-01-10 | The first table: phases, tails and CPU at full size and on one machine, beside the limits |
| [where-the-time-goes-in-flights](where-the-time-goes-in-flights.md) | 2027-01-10 | Flights beside the old engine, 0.2.0, Valkey and the limits. They lose to the old engine in full runs and spikes. |
| [where-the-time-goes-after-tuning](where-the-time-goes-after-tuning.md) | 2027-01-10 | Full runs with TLS pass at 1.3 times Valkey's best rate, and a router's pause sets the limit. |
| [overload-on-one-machine](overload-on-one-machine.md) | 2027-01-10 | Spikes give a plateau. A lost zone, restarted routers and a crowd of 2,500 still miss 99%. |
| [figures-at-0.3.0](figures-at-0.3.0.md) | 2027-01-10 | The read path against each of its targets, beside 0.2.0 and Valkey, and where the time goes |
| [figures-at-0.2.0](figures-at-0.2.0.md), [earlier-scaling](earlier-scaling.md) | 2027-01-10 | That release's figures, for one machine and for many |
| [earlier-releases](earlier-releases.md) | 2027-01-10 | The changes and upgrade steps up to 0.2.0 |
| [incident-drill](incident-drill.md) | 2027-01-07 | Eight faults, diagnosed with only the manual |
