# Releases up to 0.2.0

What each changed, and the steps to upgrade to it, as the changelog gave them. [The changelog](../CHANGELOG.md) has the later releases.

## 0.2.0

This release mends bugs. [The journal](README.md#bugs) has each one.

### Copies and restores

- Compaction could drop deletes that a version needed, after a copy had once failed to load. It now reads its result back before the old files go.
- A publish waits for its third copy while that advances, so deltas pause during a repair. If no node can take it, the publisher is warned, and `SheafTooFewCopies` fires.
- Nothing is retired or deleted until what replaces it is whole. Lost hosts and parked copies are replaced, `drain` returns only when the successor has everything, and a draft survives a handover.
- A shard node is unready whenever it lacks a version or an upload that a peer has, or a copy that it held and nobody has made again. A rollout onto empty disks stops at a witness that cannot be replaced while absent ones may still return. Rolling restarts end beside overlapping drafts.
- A publish no longer fails because its writer left two slow replicas behind. A replica that keeps crashing in its repair loses its seat.
- Replicas whose disks have failed lose their seats, even if two fail together. With one replica dead and another in repair, a delta or a rollback waits for the repair.
- A publish is refused if a catalog of many versions and tables would then fill the container of a node, a controller or a router.
- Rollbacks and drops work on full XFS disks, for which each node reserves 1 MiB more. They also work with no inodes left, and deltas no longer use up that reserve.
- Reserved nodes get no seat or copy. Zones come before spare memory, and free disk counts wherever copies are placed. A spare that no router reaches comes last.
- Left-out nodes no longer displace a cluster that has a leader, nor does an unstamped clone displace one whose files do not name it. A restore's mistakes can be corrected, and readers follow it onto new addresses.
- `export`, `explain`, new clients and empty nodes do not follow a rehearsal that calls them, or that some of their seeds lead to. A local cluster survives the erasure of two of etcd's members.
- A last replica serves although its catalog is damaged or its disk was full. A damaged catalog in etcd heals by itself.
- Compaction, restarts, repairs, exports and long lists of deletes stay near `memory_limit_bytes`, and a restart needs few open files. Rows take at most 88% to 93% of the container, whatever that limit is, so that a restart can load them. A copy that would not fit the container stays on disk until it does. Deltas slow down rather than outrun an overdue compaction. An export takes no memory that a publish may need, and one that is stopped gives its own back. Small repairs no longer read the whole shard.

### Lookups

- An answer is unmarked only within 3 s of most witnesses' word, also through drains, crashes, stalls, suspensions and empty disks. This holds once every server is upgraded. An election is a cold start, with its jump in version numbers, also if half of the witnesses are dead or were just frozen.
- A node that is made again elsewhere no longer hides its old process's lease, so a publish or removal returns up to 4.25 s later just after a witness has restarted, and later still if the leader also changes. A node with a new address or `machine` is unready until a controller has recorded that. Beside a dead witness, a majority that rests on a moved one needs an accepted loss.
- Beside a silent node, the first command after an election now also waits until 5.25 s after the new leader has proof. That is beyond the former 6.75 s if proof takes over 1.5 s.
- A router that hears from no node fails, even with every row cached, so a wholly cached lookup now takes an empty call to one. One that is cut off says `UNAVAILABLE` where a newer version might have the table or the model.
- A description raises the client's floor, and carries the mark of doubt in every language. No future, task or PyTorch module returns an older version than another call has.
- A packaged PyTorch model fails with its lookup, and stays on its cluster. A compiled one keeps its lookups in order, also in branches and loops. `Embeddings` takes `padding_idx`.
- Running readers recover from a restore, replaced seeds and a cluster that seemed gone. Routers that start after a restore become ready, and one with no room for a model delays no publish. A slow network is not taken for overload.
- A shard that falls silent, or is slow to greet, no longer fills a client or a router, or fails lookups of other shards. Trying routers again that lacked a shard loses no lookup. All of a process's clients share one allowance of descriptors. A thread of low priority holds up no other's lookups, nor does a callback whose lookup had waited. Closing an `Arena` fails its Java lookups, and no longer crashes the JVM.
- The library survives a full heap in later connects, at a cut-over, and with thousands of tables. Go holds few threads under overload, and a router charges all models' calls, connections and hot lists to its memory limit. It holds at most three copies of a cache, and allows for them all, so a cache that the limit bounds is a third smaller.
- In Python, `LookupResult.get` raises for a table that is named twice, and Ctrl-C loses no reply. `hedged_grpc.py` gets second opinions.
- A node that no router reaches is named in `status`, and counts as no copy there or for `safe-to-stop`.
- A client's metrics ask unhealthy servers again, and a router logs a warning two weeks before a gRPC caller's certificate expires.

### Publishing

- A seal is exact, and hides nothing. A table's record of IDs, files and seals outlasts rollbacks. Input that can mean two things is refused, with the flag that decides.
- Each seal of a folder ends a save, and a table or a delta with files of two saves is refused. So is a draft with such parts, and a delta that a reused folder kept, if it would undo later changes. A seal replaces no list that shows damage.
- A write that fails half way spoils its part. A memory map is published with its own rows, whatever has become of its file's name.
- A retry key that is too old to answer gets `conflict`. A failed export removes only its own files. Ctrl-C in `rebalance` cancels it.

### Security and Kubernetes

- A revocation ends gRPC calls that have begun, whatever the clock does. A root that cross-signed a server's chain lets nobody in. One caller cannot hold a router's memory, descriptors or gRPC thread by stalling.
- A server whose memory is full turns new connections away, but keeps four for administrators. A revoked caller that stays silent gets no late reply.
- A node's key runs no router or controller, and new keys of nodes and controllers do not pass with gRPC callers on loopback. Callers with large or slowly read answers leave room for the others, and a caller's limit counts empty bags.
- `status` and `SheafCertificateExpiring` warn two weeks before the certificate of an etcd member expires, and after it has.
- `sheaf certs` never overwrites an authority's key, and revokes every certificate in a file. A long revocation list takes 8 bytes of memory for each entry.
- A rebalance to a new shard count needs a certificate for all models, since new models get that count.
- `sheaf plan --cluster` without files needs the `admin` right, as the manual says.
- The chart [restores snapshots with a stamp](../docs/operate/kubernetes.md#restore-snapshots), refuses a rollback that removes nodes or takes etcd's majority, runs no founding job in a rollback, and keeps its budgets while pods cannot be made. Readers find last replicas that restart with no controller.

### Upgrading from cb1553f8

All stored data survives, and running clients keep working. From `58e08e7`, take the next section's steps too.

1. If a controller or a router holds a node's certificate, as on clusters that `d8e12f5` set up, give it `controller.pem` or `router.pem`. `sheaf certs` makes what is missing.
2. [Restart the servers one at a time](../docs/operate/operations.md#restart-or-upgrade), and wait for `/ready`. Do not stop a shard's replicas together: a node mends files that 0.1.0 spoilt from a peer that still runs. Seats may move once afterwards.
3. Install the new `alerts.yml`.
4. Upgrade clients, before or after. Rebuild C++ programs, and export PyTorch models again.

| If you | Then |
|---|---|
| Load a packaged PyTorch model | Set `SHEAF_CLUSTER`, and give each thread its own AOTInductor loader. |
| Call C's `sheaf_describe_table` or `sheaf_metadata` | They fail in doubt. Call the `_marked` forms to start beside a lone survivor. |
| Give Java's `lookupAsync` a buffer of a confined `Arena` | Use a shared one. |
| Construct Java's or Go's `Table` or `Metadata` | Add the field for the mark. |
| Seal a [reused folder](../src/input/README.md#reused-folders) after rewriting or adding only some files of a table or a delta | Pass `--as-is`, `--skip ids.npy:time` for IDs that stay, or `--skip land:time` for partitions such as `land=fr`. A save below an older seal needs its own. |
| Seal sparse files, parts that were written over 30 minutes apart or after their `_SUCCESS`, a folder that has lost a table or a file of one since its last seal, or one with another tool's outdated or partial `SHA256SUMS` | Pass `--as-is`. |
| Send a delta's old files under a new seal or `_SUCCESS`, after its table has changed | Pass `--skip '*:time'`. |
| Publish a sealed table with both fewer files and fewer rows | Pass `--allow-shrink`, unless its names have totals. |
| Give a bare `--dtype` for several packed tables | Name each: `--dtype NAME=TYPE`. |
| Rerun a cancelled draft under its key | Give `draft write` the `--attempt` that `draft begin` prints. C++ writers call `Begin` or `Join`. |
| Publish `user.safetensors` whose one matrix is `weight` or `vectors` | It is now the table `user`. To keep the other name, give `--table weight`. |
| Publish a lone matrix without IDs that is named `embeddings`, or whose file's name has a number | Name its table with `--table`. |
| Start cold without etcd, or use `recover --next-version` | Give the first delta to each table a `--base`. |
| Move the controllers while a node cannot hear of it and a witness moves or is added too, or replace a disk after they have moved | Put their new addresses in that node's file. |
| Rebalance to a new shard count with a certificate for only some models | Use one for all models, or let its holder move a model to that count first. |
| Rehearse restores | Stamp with `sheaf restore --rehearsal`. |
| List an old root whose holders must still get in, beside a chain that it cross-signed | Take the cross-signed certificate out of `tls_cert` first. |
| Give `ca.pem` to gRPC callers | Run `sheaf certs` again, and give them `grpc-ca.crt`. |
| Use the chart | Every pod restarts once. With `init=false`, also set `restore=none`. |

## 0.1.0, at cb1553f8

### Lookups

- There are clients for [Java and Go](../docs/use/java-and-go.md), and [`sheaf.torch.Embeddings`](../docs/use/pytorch.md) looks rows up inside compiled and exported models. The wheel works on Pythons after 3.11.
- Every answer says whether it is [`in_doubt`](../docs/use/lookups.md#answers-in-doubt), and an unmarked answer is never stale.
- Tables can have [PyTorch's 8-bit and 4-bit rows](../docs/reference/input-files.md#quantised-rows). One lookup can mix pooled and unpooled features, and can [say where its time went](../docs/use/lookups.md#finding-the-cause).
- Lookups cost rankers and servers less CPU, and cut-overs disturb them less. [Performance](../docs/reference/performance.md) has the figures.
- Fewer lookups fail around partitions, in bursts, and when a replica dies at peak traffic. Clients that start together open far fewer connections while servers are slow.
- Each row in a node's memory has a CRC, so damage to several of its bits is not served.
- gRPC callers find added routers and get notice before one stops. An answer that would not fit a router's memory is refused.

### Publishing

- [`sheaf seal`](../docs/use/publishing.md#seal-each-save) marks a save as finished, so that any lost or changed file is refused. A table [may not lose](../docs/use/publishing.md#what-a-table-may-not-lose) its IDs, its seal, or both files and rows.
- A new model [starts with its predecessor's plan and hot rows](../docs/use/rollouts.md#roll-out-a-rebuild), so a daily rollout needs no rebalance. A large cluster's first plan has lanes too.
- One model can no longer take the memory that the others' deltas need.
- Adding shards relieves nodes that are nearly full. A rebalance needs far fewer connections, and does not wait for one slow disk.

### Operations

- Sheaf has [an image and a Helm chart](../docs/operate/kubernetes.md). Servers follow their container's limits on memory and CPU, and one host name can stand for several servers.
- A rolling restart need wait only for [`/ready`](../docs/operate/monitoring.md#readiness), and `safe-to-stop` can [reserve nodes or a whole zone](../docs/operate/operations.md#restart-or-upgrade).
- A restarted node loads with several threads and serves the current version first. A repair fetches from all peers at once.
- `sheaf plan --cores` finds [the fewest machines](../docs/operate/operations.md#size-a-cluster), and replicas are as spread over zones as the machines allow.
- Only [`sheaf init`](../docs/operate/deploying.md#found-the-cluster) founds a cluster, so empty nodes never start a second one.
- [A restore](../docs/operate/recovery.md#restore-snapshots) is a command, which running readers follow. It reuses no version number, and a node that was left out cannot undo it.
- `sheaf certs --revoke` [revokes a certificate](../docs/operate/security.md#revoke-a-certificate), and `tls_ca` may hold only a root.

### Upgrading from 58e08e7

All stored data survives, and running clients keep working. From `6ff5b9c`, stop all servers first, or upgrade to `58e08e7` on the way.

1. A row takes 4 more bytes of a node's memory, so raise `memory_limit_bytes` if it is tight. An upgraded leader moves replicas that could be better spread, so start a spare if nodes lack the memory for two shards.
2. A server is not ready until its `advertise` name leads to it. In Kubernetes, set `publishNotReadyAddresses`.
3. If the cluster has no name in its files or certificates, add the same `cluster = "NAME"` to each server's file before you upgrade it. Do so for clients without TLS too.
4. [Restart the servers one at a time](../docs/operate/operations.md#restart-or-upgrade) with the new program, in any order. Wait for `sheaf safe-to-stop` before each shard node, and for `/ready` after each server.
5. Check that `sheaf status` names no server that is left: new behaviour [waits for the last](../src/net/README.md#levels). Install the new `alerts.yml`. Run `sheaf init` only if the cluster has never published.
6. Upgrade clients, before or after. With the new library, C++ programs must be rebuilt, and C programs only to see `in_doubt`.

| If you | Then |
|---|---|
| Look up from fibers with small stacks | Allow 16 KB for a lookup, which may now send its calls from your thread. |
| Publish quantised rows | First upgrade that model's readers, and whatever calls `status` or `models`: older ones fail while such a version is retained. A table that was `uint8` needs `--allow-reshape`. |
| Publish TorchRec's `weight_qscale` and `weight_qbias` as tables | Give `--dtype`, which joins them to their rows, or rename them. |
| Store version numbers | Keep them in 64 bits: they have 13 digits after a full restart. |
| Restart everything while a witness is dead | Start it, or run `sheaf recover --accept-loss`, before publishing. |
| Restore snapshots, older ones too | Use `sheaf init --restore` and `sheaf restore`, and restart older clients. `recover --next-version` now needs running nodes. |
| Shrink a table with nothing to show that it is whole, stop writing its list, or drop its predecessor's IDs | Pass the flag that the refusal names, once. |
| Have traced or exported a PyTorch model that calls `Client.lookup` | Export it again with `sheaf.torch`, because it has its example's rows frozen in. Tracing a lookup now fails. |
| Install new clusters | Add `sheaf init` to the installation. |
| Make a new set of certificates for an existing cluster | Pass `--cluster-name`, since a new set now gets a random name. |
| Want a first plan to use the least memory | Pass `--lanes 1`. |
| Watch a client's share of cache hits | Expect it to fall, perhaps to none. A client of one thread now caches only where that pays. |

## 0.1.0, at 58e08e7

This release mends bugs. [The journal](README.md#bugs) has each one.

- Caches no longer keep a row of zeros that was deleted or trained, and a bit that flips in a node or a cache is not served.
- Once a publish, drop or discard has returned, a server that was paused or cut off no longer passes the old version for the current one. gRPC answers say when they are `in_doubt`, and name their `cluster`.
- A silent shard no longer costs lookups of other shards, and no lookup aborts a router. `Jagged` and `Pooled` take `batch_sizes`.
- Far more kinds of unfinished, damaged or incomplete input are [refused](../docs/reference/input-files.md#what-is-passed-over).
- Late writers, cancels and reruns no longer mix attempts in a draft. Writers [slow down](../docs/use/publishing.md#sharing-a-link-with-lookups) when they fill a link that lookups use.
- A node deletes a copy only once others confirm what replaces it, and does not take a failed read for damage. Restarts and repairs no longer multiply its memory or disk.
- `safe-to-stop`, `drain` and `status` count only copies that can be read. An administrator's command takes effect at most once.
- An authority admits only certificates that it signed itself, and a certificate for some models can neither change nor list the others. Stalled callers cannot shut others out.

### Upgrading from 6ff5b9c

All stored data survives, and servers can be [restarted one at a time](../docs/operate/operations.md#restart-or-upgrade), in any order, though shard nodes are best first. Once a new controller has led,
older ones cannot. Once all shard nodes are upgraded, older ones are refused. Until then, upgraded nodes write each change to the catalog whole, and released copies stay until their shard's replicas are upgraded. Install the new `alerts.yml`.

| If you | Then |
|---|---|
| Have only a root in `tls_ca` | First add the authority that signed the certificates. |
| Have an expired root in `tls_ca` or `tls_cert`, above an authority that is still valid | First add its renewal, or take it out. |
| Run shard nodes in LXC or systemd-nspawn | First set `machine`. |
| Drain, forget, limit, recover or set `keep-versions` with a certificate that names models | Use an administrator's for all models. |
| Discard, pin, unpin, cancel or rebalance with only the `admin` right | Add `publish`. |
| Keep settings, logs, code, tokenizers or a trainer's state beside a delta, 8-bit rows or a table without IDs | Pass `--skip` for each. So too, with `--table`, for other tensors that could be IDs or deletes. The refusal gives the flags. |
| Keep `model.pt` beside `model.safetensors`, or have tied tensors | `--skip` the one that is not meant, or name both: `--table clicked --table viewed=clicked`. |
| Publish Parquet with other columns, or with partition folders other than a date or a number of the part | Name them in `skip=`. |
| Publish Parquet whose parts' or folders' numbers have gaps | Give `expected_rows`. |
| Publish Parquet with a pandas range index in several row groups | Save it with `index=True`. |
| Have parts that are newer than their `_SUCCESS`, `.metadata`, `_metadata` or index, as after a slow copy or download | Bring one list of all their checksums, or touch the marker, or pass the `--skip` that the refusal names. |
| Keep a table in one file whose name ends in a number | Unless that is a date, or follows a word such as `step` or `v`, rename it. |
| Publish a sparse file | Put its checksum beside it. |
| Keep a list of checksums that cannot be read, or publish part of an export without its list | Pass `--skip SHA256SUMS`. |
| Change a file's mode or links during its upload, on a network file system | Wait until the publish has ended. |
| Keep a list of checksums that leaves out a file which is read | Complete it, or pass `--skip SHA256SUMS:rest`. |
| Publish files of one save that are over 30 minutes apart, as when a table is unchanged | Bring one list of their checksums, or pass the `--skip` that the refusal names. Except for a delta, it is enough to write `_SUCCESS` last. |
| Publish parts whose safetensors notes differ, a `.npz` with an unreadable array, or a single Parquet file of a delta beside other files | Pass the `--skip` or `skip=` that the refusal names. |
| Publish a table's files beside its Iceberg or Delta Lake log | Name it as `log:NAME` in `skip=`. |
| Publish a read-only `np.memmap` while its file has a writer, or several `epoch_N` files without IDs | Close the writer; keep only the epoch that is meant. |
| Add to a Parquet folder over hours, with no marker | Write `_SUCCESS` last, or give the `skip=` that the refusal names. |
| Publish `checkpoint-0.npz` and `checkpoint-1.npz` without IDs as parts | Rename them as parts. |
| Publish one counted part's folder, such as `part-0-of-2`, something in it, or one of several such as `rank1` or `vectors-1.npy` | Publish the table's folder, use `draft write`, or pass the `--skip` that the refusal names. |
| Publish one rank's whole copy beside the others', or a table's folder such as `user-1-of-2`, also from an old export | Pass `--skip NAME:count`. For Parquet, give `expected_rows`. |
| Publish Parquet folders `rank=N` that do not count from 0, or a Parquet delta whose tables are over 30 minutes apart | Give `expected_rows`. |
| Have repeated, misordered or unmatched numbers in the names of parts' files, or a gap among files `model-N` | Rename them. |
| Give an S3 path with two slashes in a row | Drop one, if it is refused. |
| Skip a list of checksums, a marker or an index by a pattern | Give its exact name. |
| Pass a list of bools as IDs | Pass the IDs that it selects. |
| Write a part of a rerun twice, with other rows | Use a new key. |
| Implement `Publisher` yourself | Add `Discard`. |
| Pass Arrow, Polars or mixed pandas data as vectors, or masked or textual weights | Convert them to plain NumPy arrays. |
| Drop a model and publish it again with the same key | Use a new key. |
| Repeat a key of `d8e12f5` | Expect a `conflict` that names its version, unless a retained version has its rows. For a delta, that needs the `read` right. |
| Name a base or a rollback's target that retired before the upgrade | It may be refused. Name a retained version. |
| Publish a delta after `recover --accept-loss` or `--next-version`, or after an export has taken a table back, also in a new model of a cluster that has published | Pass `--base`, once for each table. |
| Lose etcd while a witness is away | Bring the witness back, or accept its loss. Read the next number from `sheaf recover`, since the gap is now random. |
| Restore every disk from snapshots | `--next-version` comes before the nodes start. |
| Drop a model while one of its servers is silent or has just started | Pass `--force`. |
| Send commands to a new cluster | Wait until every seat is filled. |
| Give a new cluster's nodes `seeds` that are not running | Start them, or take them out, before the first publish. |
| Accept a loss with `seeds` that the cluster does not know | Add their addresses to `--accept-loss`. |
| Keep controllers from calling shard nodes or routers | Let them. A leader that reaches only some nodes takes the others for broken, and one that reaches none warns. |
| Keep backups of etcd | Discard those from before any `recover`. An empty etcd is safer. |
| Keep a model that is no longer published | Silence `SheafNoRecentPublish` for it. |
| Test the exit code of `cluster up` or `explain` | They fail if a shard is not served after 20 s, or if no replica answers. |
| Give a lookup over an hour, or ask in one call for more IDs than your limit allows in a second | Ask for less, or raise the limit. |
| Start a gRPC caller of a named model from `min_version` 1 | Start from 0. |
| Keep over 256 MiB of gRPC answers unread on one connection | Read them sooner, or use more connections. |
| Build from source | Install `libnghttp2-dev`, as `make` does. |

## 0.1.0, at 6ff5b9c

- [Models](../docs/use/rollouts.md) give a team or a rebuild its own tables, versions, plan and rights. Stored data becomes the model `default`. A version can carry metadata, be held, or be pinned.
- A publish reads [PyTorch checkpoints and S3](../docs/reference/input-files.md), and obeys checksums and indexes. [`--diff`](../docs/use/publishing.md#diffs) uploads only what changed, and [`sheaf export`](../docs/operate/recovery.md#total-loss) makes a backup.
- [Lookups](../docs/use/client.md) can be pooled, be cancelled, and write straight into the caller's tensors. Their errors name the server or queue that held them. `InMemoryClient` serves unit tests.
- A client calls heavily read tables directly and the rest through a router, and has its own hot cache. Old and new versions are read equally fast.
- The library copes with `fork()`, `exit()` and a full heap. C programs keep working with later libraries.
- A lost or restored etcd cannot cost a confirmed version, because a leader needs [proof from witnesses](../docs/internals/proof.md). Another cluster's disks and connections are refused.
- [`sheaf history`, `clients` and `limit`](../docs/operate/incidents.md) help in an incident, `sheaf plan` sizes a cluster, and there are [alerts and a dashboard](../docs/operate/monitoring.md).
- Each role has [its own right](../docs/operate/security.md#rights), and renewed certificates are taken up with no restart.

### Upgrading from d8e12f5

Stored rows, versions, numbers, retry keys and certificates all survive. Old and new programs refuse each other, so this
upgrade stops the cluster once.

1. Give all controllers the same `keep_versions`: the first new leader records its own.
2. Check `memory_limit_bytes` against [what to allow for](../docs/internals/shard-node.md#memory-and-disk). The index is larger, and each retained delta has its own.
   The spare copy of the largest table is no longer needed. The default limit now obeys cgroups.
3. With OpenSSL 3.0, install `libipsec-mb1` on servers and rankers, for the quicker cipher. Install `libcurl4` where you publish from S3.
4. Add `--snapshot-count 1000 --max-wals 2` to etcd's command line, and install the new `alerts.yml`.
5. Stop every server, upgrade, start them all, and rebuild the clients. The first leader waits for every seated shard node,
   or for [`sheaf recover --accept-loss`](../docs/operate/recovery.md). It converts the catalog, which old programs then cannot read,
   and aborts drafts that have no number yet.
6. Run `sheaf rebalance` when `sheaf status` suggests it. A publish of every table now keeps the plan.
7. Run `sheaf verify` on the files of what you serve. If it refuses them, the rows may have been published under wrong IDs.

From a commit after `d8e12f5`, upgrade the controllers and shard nodes together, and the routers before you use models or holds. Rebuild C++ programs.

| If you | Then |
|---|---|
| Need clients to use only routers | Set `path = "routers"`. The default now calls shard nodes too, where it can reach them. |
| Retry only on `deadline_exceeded` in direct mode | Treat `overloaded` alike, by backing off. |
| Read the client's warnings on standard error | Set `ClientOptions::log`, or configure the Python logger `sheaf.client`. |
| Rely on a client to raise its process's limit on descriptors | Raise it yourself, for [the connections of your path](../docs/use/lookups.md#paths). |
| Build with the old string ABI of libstdc++ | Use the C API. |
| Link BoringSSL into a ranker | Link `sheaf-bundled` in place of `sheaf`. |
| Test a command's exit code | Allow for 3: it did its work, but could not write its output. |
| Count `sheaf_router_requests_total{outcome="invalid"}` | Count `unknown_table` too. |
| Want the first plan to use the least memory | Pass `--lanes 1`. A large cluster's first publish may now store up to twice each shard's even share. |
| Publish tables with no IDs | Pass `--allow-numbering` in the first publish of each, since d8e12f5 did not record which had IDs. Deltas always need IDs. |
| Change a table's dimension or type | Pass `--allow-reshape`. |
| Add `module.user` beside a served `user` | Pass `--allow-similar-names`. |
| Publish a delta after a rollback, or after a rebuild that was open while other deltas landed | Pass `--base`, until the table is next published. |
| Declare a draft's rows as an estimate | Set `rows_are_estimate`, or `--estimated-rows`. Other counts must be exact. |
| Keep other files that could be data beside your tables, such as settings with a list of IDs | Move them, or pass `--skip PATTERN`. |
| Keep outdated checksum files beside your tables | Update them, or `--skip` them. They are now checked. |
| Save one tensor in equal pieces, with no IDs | Name them `TABLE.vectors` if they are rows. Consolidate one rank's file of a distributed checkpoint first. |
| Use a bare `--dtype bfloat16` on safetensors, or on several tables | Give `--dtype TABLE=bfloat16`; in Python, `dtype={NAME: "bfloat16"}`. |
| Publish Parquet with a column of changes or of flags, a floating-point column beside 8-bit vectors, or a Delta Lake, Iceberg or Hudi log | Export the live rows as plain Parquet, or name what is not data in `ParquetTable(skip=[...])`. |
| Publish a DataFrame that has an index of its own | Pass `(frame.index, frame)`. |
| Pool with `np.add.reduceat`, or take means with `torch.segment_reduce` | Use [`sheaf.Pooled`](../docs/use/python.md#pooling). The old advice was wrong for empty bags. |
| Lower `keep_versions` | Lower the key, then run `sheaf keep-versions --set N`. |
| Run a shard's replicas in containers on one host | Set `machine`. They now count as one machine. |
| Lose half of the witnesses' disks | Run `sheaf recover --accept-loss`. A leader no longer goes on by itself. |
| Publish with a certificate that has the `node` right | Use `publisher.pem`. |
| Gave a router a certificate other than `router.pem` | Sign it again with `--right router`. |
| Want controllers to have no right to rows | Once all programs are upgraded, run `sheaf certs` again with the same folder and `--cluster-name`, and give them `controller.pem`. From 0.2.0, `node.pem` works only until it is renewed. |
| Remove or change the `tls_*` files of a running process | Keep them in place. Processes now follow them. |
| Use a model other than `default` | Sign its readers' and publishers' certificates with `sheaf certs --model`. |
| Serve gRPC, and have client certificates from d8e12f5 | [Replace the authority](../docs/operate/security.md): they still pass as a server for `localhost`. |
| Have a root and its intermediate in `tls_ca` | Only the intermediate is now trusted. |
| Use `sheaf-bench` | Generate workloads again. `--routed --router-threads N` gives the old default. `--load-anywhere` is gone, and so is `compare.py --quiet`. |
| Run `make test` | Install `micromamba`. |

## 0.1.0, at d8e12f5

The first release.
