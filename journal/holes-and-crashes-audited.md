# What became of each hole and crash

2027-01-10

A model went through the security and crash bugs that were known at `cb1553f8`, and those that its testers saw or suspected. Each that is open has an expected failure and a line in the README.

## Known bugs

| Bug | Outcome |
|---|---|
| A node's key ran any server | [Fixed](bugs/node-key-is-any-server.md), also [for gRPC callers](bugs/node-key-passes-on-loopback.md) |
| An earlier release's key passes as a router's on loopback | Open. [A name constraint](bugs/old-client-key-is-grpc-server.md) protected one library of three. |
| etcd heeds no revocation | Open. [Its own list](bugs/revocation-misses-etcd-and-grpc.md) left open connections writing. |
| Nor do gRPC callers | Open. [Three attempts](bugs/revocation-misses-etcd-and-grpc.md) ran with three libraries. |
| A list's signature is not checked | Open. [The check](bugs/old-list-of-rekeyed-authority.md) shut sound clusters out, and was taken back. |
| A damaged copy keeps deleted rows | Open. [A sweep over it](bugs/set-aside-keeps-deleted-rows.md) failed wherever the damage was. |
| One model takes the others' memory | Fixed for deltas and held versions. Open for rebuilds: [keeping their room](bugs/models-share-memory.md) refused a daily rollout. |
| Memory that was not counted | Fixed for [many models](bugs/many-models-get-router-killed.md), [idle connections](bugs/idle-readers-get-full-nodes-killed.md) and [large catalogs](bugs/rollbacks-beside-large-catalog-kill-nodes.md), and [run in cgroups](in-a-memory-cgroup.md) of v1. v2 is untried, and the room for catalogs is an estimate. |
| HTTP and the disks are in plain text | Open. [Pages without names](bugs/plain-pages-and-disks.md) broke the alerts. Encryption is a new feature, with **no attempt**. |
| Readers' samples are believed | [Tried, and no fault](what-callers-can-sway.md): they never change an answer. It has no expected failure. |
| A full heap in the first connect | Fixed, unless the host has used OpenSSL. [Three attempts](bugs/heap-full-during-connect.md) were measured. |
| A full heap as a thread starts | [Fixed](bugs/short-trainer-overflows-stack.md), but for OpenSSL 3.6 and a second library that is loaded late |
| A full heap in a later connect | [Fixed](bugs/later-connect-aborts-host.md) |
| An exit beside a stalled thread | [Fixed](bugs/exit-beside-stalled-thread-crashes.md) |
| "terminate called" in a storm | [Did not repeat](connection-storms.md) when thread starts were made to fail, nor in a tester's 210 runs |

## Seen once, or suspected

| Lead | Outcome |
|---|---|
| A reload ignores the memory limit | Killed a node at every start. [Fixed](bugs/reload-gets-node-killed.md), also for [a node that is filled to the brim](bugs/full-node-cannot-reload-its-rows.md), unless an earlier release filled it. |
| A repair's pieces are not charged | Real, in small containers. [Open](bugs/repair-kills-full-peers.md), with no attempt. |
| A sweep's buffers, about 8 MiB, are not charged | Not tried. A full node of 128 MiB or less has no more margin than that. |
| A silent caller outlasts its revocation | Real. [Fixed](bugs/silent-revoked-caller-gets-late-reply.md). |
| A full server locks administrators out | Real. [Fixed](bugs/full-server-locks-out-administrators.md). |
| The warning about etcd's certificate clears at its expiry | Real. [Fixed](bugs/etcd-warning-clears-at-expiry.md). |
| `certs` takes another cluster's name for a set | It repeats, and lets nobody in: a certificate that it made with that name would be refused. |
| A repair's lists of IDs are outside the limit | [Fixed](bugs/repair-gets-its-sender-killed.md) |
| Scans that are given up keep theirs | Real. [Fixed](bugs/stopped-export-keeps-replica-behind.md). |
| A closed arena crashes the JVM | [Fixed](bugs/closed-arena-crashes-jvm.md) |
| A router grows with each dropped model | [Fixed](bugs/router-grows-with-dropped-models.md), with no test in the suite |
| A client keeps a dropped model's rows, and `sheaf.torch` its client | Fixed: [rows](bugs/dropped-models-rows-stay-cached.md), [clients](bugs/torch-keeps-every-dropped-model.md) |
| A client without routers uses up descriptors | Fixed for [one](bugs/router-restart-takes-all-descriptors.md) and for [many](bugs/many-clients-take-all-descriptors.md) |
| A second `--revoke` hides the first from proxies | [Fixed](bugs/revoke-skips-rest-of-file.md): there is one list |
| `plan --cluster` needs no `admin` right | Fixed |
| A limit of 0 still lists models, or is lost in a crash | Fixed: [lists](bugs/barred-grpc-caller-stalls-others.md), [crashes](bugs/crash-lifts-callers-limit.md) |
| An authority inherits a namesake's revocations | Open, as the unchecked signature. It shuts holders out, and lets nobody in. |
| Any root in a company's bundle is trusted | It is what listing a root means. The manual now warns. |
| A member of etcd kept crashing after all claims and pods were deleted at once | Not tried again. It is etcd's process, and with a gap between the old pods and the new it did not happen. |
| Sixteen tests of the router once ended with no output | It did not repeat in that tester's four further rounds, and has not been seen since. |

Not run: a table of over 2^31 rows, a repair beyond 4 GiB, 2^31 calls on one gRPC connection, and the systemd unit's confinement.
