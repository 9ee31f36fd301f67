# Checking the promises from outside

The simulation runs the publication and repair code, but not the sockets, threads, TLS, real etcd or the client's start-up.
The outside checker covers those. It was written from the design, the public headers and the command line, and links
nothing of the service but the client. [The manual](../tests/checker/README.md) says what it checks today.

## Decisions

**Record first, judge later.** The benchmark checks each answer as it arrives, which works because it knows the versions
in advance. Here three publishers race and are killed, so what version 41 holds is often unknown until its publisher has
retried its key, long after readers saw it. So readers only write down, and the model is built afterwards. The same split
lets a record from many machines be checked, and lets a changed check be run on an old record.

**What a read stores.** Raw rows would be several gigabytes an hour. One hash of each answer is tiny, but cannot tell a
wrong row from a wrong "missing", nor name the ID. The reader stores a status and a 32-bit hash for each ID, draws from
192 fixed requests, and stores equal answers once. An hour's record is 1.4 GB, and takes about 3 minutes to
check. Whole-table sweeps cover the IDs that those requests leave out.

**When a read is owed.** "Every shard has a live replica" is too strong: a replica that was just restarted on an empty
disk is live, and holds nothing. "The status says so" is too weak: there is no status while the control plane is down,
which is the case that matters. So a server counts from a status that shows it complete until a fault touches it.

**No timing in the short run.** A fault held for a fixed two seconds proves nothing on a slow machine, and a fixed limit
on latency fails there. The nemesis holds its faults until every reader has been answered three times. Only the long run
also demands that no single owed lookup fails.

**Enough shards to share a batch.** An engine's threads share a batch's calls only when there are more than eight, and its
planning and copying only when they take long, so three shards and small requests never ran that code. The long run has
10 shards, engines of three threads and some requests of 4,000 IDs. Counters in a scratch build showed, in 60 s, 40,815
batches whose calls were shared and 11,994 whose calls were not, but a helper in only 37 plans and 77 hand-overs. So the
readers also ran for 8 minutes of faults under each of AddressSanitizer and ThreadSanitizer, 400,000 lookups each. The
only reports were the race in OpenSSL that `scripts/tsan-suppressions.txt` lists. The servers were not instrumented.

## What it found

All of these are fixed. The first five came within 25 minutes of the first fault run.

| Finding | How it showed | Cause |
|---|---|---|
| A router or client that waited 0.4 s for its first view could crash. | "Exited by itself", mostly after everything was killed and restarted at once. | The poll chose a favourite source before there was a view, and the next poll read the null view. |
| `--base` overlooked a dropped table. | The model: "published as version 16, though seasonal has changed since its base, 14". | A dropped table left no record of when it had changed. |
| A retained version was called "retired or not published". | The scenario with swapped ports. | A replica's "I do not hold it" went to the caller unchanged. |
| A client stayed with a router that was cut off from the shard nodes. | An owed lookup failed after 2.6 s beside two healthy routers. | The router's own deadline error was taken as final. |
| A quiet client spent its whole 3 s deadline on a paused router. | Two owed lookups in eight minutes, both when the client's other threads had stopped. | The hedge budget refilled only with calls, so a caller that was waiting could never earn a hedge. |
| A cancelled publish could be told "already committed". | The scenario that cancels at varied moments. | While the nodes record an abort, the draft's phase reads as committing. |
| A commit that could not succeed took 165 s to fail, and blocked rebalances meanwhile. | A command with no end after 120 s. | Each of 17 leaders began its 10 s watch afresh. The time is now kept in the catalog. |
| A confirmed cancel was not final. | The model, once in 11 cancels. | The command repeated its request to begin, found the key free and published. Each attempt now has an identity. |
| A floor from another client was called "not published" for 2.3 s. | 3 of 813,347 owed lookups, in the second hour, at `068c75b`. | [Below](#the-floor-that-could-not-be-found). |
| No controller led after etcd's clock was set back. | "The cluster did not heal", on separate machines, at `ed7d9ed`. | [Below](#the-lease-that-did-not-end). |
| A leader that was cut off did not step down after its clock was set back. | 311 of 753,976 owed lookups, on separate machines, at `acb8028`. | [Below](#the-deadline-that-did-not-fire). |
| A rolling restart left a router down. | The live operations ended after 17 of 27, at `acb8028`. | [Below](#a-port-that-was-taken). |

No run of the unmodified service returned a wrong row, a false "missing" or an older version, or lost a confirmed one.
What broke was availability, the `--base` guard, a cancel and the wording of errors.

## Where the checker was wrong

**It blamed the service for the injector.** The first splits showed readers stalled for 30 to 45 s. The fault injector
ran `nft` for each new connection of a named process, and a split names nearly all. It now diverts all traffic once.
Even so, on a machine at a load of 100 a split once slowed every packet for 8 s, and four owed lookups failed. The
injector now runs at a high priority.

**And twice more.** A first hour, with 3 shards, failed 40 of 818,357 owed lookups, in two of its 86 splits. For each new
connection the injector searched the open files of every named process, and dead nodes are dialled all the time. Skipping
the search when nobody listens cut the median lookup from about 11 ms to 1 ms, but no failure was reproduced, and calling
the injector fixed was a wrong guess. With 10 shards, two owed lookups failed within two minutes, again in a split: a
new client's 90 connections each waited for a search. To tell that from a fault of the service, a split's rules were set
to drop one packet in a million, with every node up. Two runs of 11 s each, alternating, of the reader that makes new clients:

| Injector | Time to connect | Slowest lookup | Failed lookups |
|---|---|---|---|
| No rules | 68 to 157 ms | 6 ms | 0 |
| A search for each connection | 902 to 1,588 ms | 1,501 ms | 8 |
| One search for all the connections that wait | 153 to 187 ms | 5 ms | 0 |

With that change, no owed lookup failed in the second hour's 95 splits, or the third's 104.

**A lost version could go unseen.** The planted bug that leaves a copy off the node's list was missed in six runs of 30 s.
Any later write of the list hides it, so a crash must come right after the publish, and the crashes fell at random. The
large faults now mostly wait for a confirmation. That lost the data, and the checker still passed: the status showed no
replica as complete, so no read was owed, and then a full publish made the cluster healthy again. Reads are now also owed
whenever no fault is in force, and a shard with no holder at such a time is a violation.

**A cancel can overtake a retry.** At `acb8028` the checker reported "cancelled, yet published". A publisher had been killed
with its draft open. Its retry was started, and 2 ms later a cancel. The leader aborted the old draft and, in the same
millisecond, began the retry's. No reply lay between, so that was the retry's first request, and cancel-then-begin is a legal
order of two overlapping commands. The checker had taken a process's start for the moment when it is bound, which no server
can know. It now excuses only a retry after an uncertain attempt that had no connection to a shard node when the cancel
began, and counts these. First attempts, drafts in parts and retries that are uploading are bound as before. Under that
rule the same record has one such case and no violation.

That exception was wider than it had to be. It looked at the retry's connections only when the cancel began, and a command
closes them before it commits, which is when a cancel races hardest. The checker now watches every 2 ms from the command's
start. It also excused a retry that was told "an earlier attempt with this key made this version", which means that the
cancelled draft was published. That is now a violation. What remains excused is a retry that never uploads (a rollback, a
rebalance or a drop), or was not seen to: a client shows no sign of when the leader admitted it. The runs at `0aefe36` used
the wider rule and never needed its exception. The runs at `ade52a0` passed under the narrower one.

## Planted bugs

All 11 were caught. Runs last 30 s, each with a new seed, and a bug gets eight.

| Bug | Caught in run |
|---|---|
| The third replica is never tried | 3 |
| An overtaken answer is handed over | 7 |
| The other nine | 1 |

The second needs an answer that is overtaken at a cut-over, which is rare. [A drill](planted-bugs.md) now brings that about.

Twice, a stall on a starved machine passed for a catch of a bug against promise 3: the finding read "In force: no fault".
Each patch now names the symptom that it must show.

## The floor that could not be found

The leader hands a new catalog to one node every 2 ms. It was paused within milliseconds of publishing version 45, so
only a few nodes knew of it, and nodes compare catalogs with each other only after 2.5 s without a leader. Five of the
six readers had the version within 50 ms. The sixth was then given 45 as its floor. It asked for news every 20 ms, but
always from the same five nodes, which it kept so as to keep their connections. Routed lookups in the same seconds
took up to 1.6 s.

| Option | Cost |
|---|---|
| Nodes pass each new catalog on at once | Undoes the pacing, at every publish, for a rare case. |
| Readers ask random nodes each time | New TLS connections at every cut-over, when floors often run a little ahead. |
| Readers go through all nodes, after 100 ms of asking with no news | A connection to each node, only in this case or for a floor that does not exist. |

The last was chosen. `AFloorIsMetThoughOnlyOneNodeHasHeardOfItsVersion` failed 4 times of 4 before it, and passed 20 of
20 with it, in about 130 ms a version. The fault has to fall in a window of a few milliseconds, and did so once in the
hour's 3,225, so that test is the evidence for the fix, more than the clean hour that followed.

## Clocks that go back

Sheaf times itself by the steady clock. Two things that it depends on do not. Both showed only once the servers' wall
clocks were stepped every 2 s, all through the faults; a fixed offset and a few jumps had found neither.

### The lease that did not end

At `ed7d9ed`, all three control machines lost power. etcd 3.4.23 elected a member whose clock was 10.9 hours fast, and that
clock then went back 7.3 hours. The dead controller's 2 s lease never expired: minutes later etcd still said
`remaining(-308s)`, with the leader key attached. No controller led, so nothing could be published or repaired. Lookups went
on, and none of 340,599 owed ones failed. `etcdctl lease revoke` gave a leader within 0.8 s.

etcd queues expiries by the wall clock, but computes the time left by the steady one. So since `124c6d9` a standby asks for
the time left, and revokes a lease that is a second overdue. A mistaken revocation costs only an election, since every write
is fenced on the leader key.

The minimal case kills the leading controller and sets the clock of etcd's leader back an hour, with no renewal between: a
renewal queues the lease anew. In nine such trials at `acb8028`, the leader key changed hands after 2.7 to 3.1 s, against 1.9
to 2.5 s with no step. A bare lease granted just before each step was still there 2 s past its time, so etcd's fault was in
force. The plan of faults that had failed then healed, as did seven more power cuts of the control plane.

### The deadline that did not fire

In that same run at `acb8028`, the leader's zone could not send for 10 s.

| Seconds after the cut | |
|---|---|
| 6.7 | Another controller leads. |
| 8.7 | It retires versions 101 and 102, and readers' snapshots of them are rightly refused. |
| 10.1 | The network heals. |
| 11.7 | The old leader answers a status, as leader, with 101 and 102 retained. That makes 311 refused snapshots owed. |
| 11.8 | It steps down, on an error from etcd's side. Its own deadline of 3 s never fired. |

gRPC 1.51's timer threads sleep until an absolute time of the wall clock: a stuck controller had them in `futex` with
`FUTEX_CLOCK_REALTIME`. After a step back, no deadline fires until the clock has caught up. And `Leadership` looks at the age
of its lease only when a renewal returns. On a local cluster of one shard, with the step 2 s before the fault:

| Fault | Commit | No step | 10 s back | An hour back |
|---|---|---|---|---|
| All of etcd is paused. The leader steps down after | `acb8028` | 3.1 and 3.3 s | 8.2 s | Not in 30 s, three times of three; then 0.1 s after the clock is restored |
| | `0aefe36` | 3.1 and 3.3 s | 3.1 s | 3.1 to 3.3 s, in three trials |
| One etcd member is paused, and the leader is killed. Another leads after | `acb8028` | 2.5 s | | Not in 42 s |
| | `0aefe36` | 4.4 s | | 2.2 s |

So the checker was right, and its rule stays. Safety did not depend on it, since the old leader's writes are fenced.

Since `0aefe36`, calls to etcd have no gRPC deadline. A thread waits on the steady clock, and cancels the call. Under the same
plans of faults and clock steps, 0 of 778,637 owed lookups failed. This time the zone that could not send did not hold the
leader. But three other cuts deposed a leader, each time on the new timeout. So the table above is the direct evidence. No
test in the repository steps a clock under a call to etcd, so none would notice if gRPC's deadlines came back.

## A port that was taken

In the second rolling restart at `acb8028`, a router exited with "Address already in use" for its gRPC port, 29,240.
`sheaf cluster` picked any ports below 32,768, where Linux's default range for outgoing connections starts, but that machine's
range was 16,384 to 32,767. So an outgoing connection most likely took the port while the router was down; the holder was
not seen. The router's main port had opened by then, so `cluster restart` missed the exit, and was still waiting for it to
serve when the checker gave up after 120 s. Runs with network faults have a network namespace, and so a range, of their own.

Since `0aefe36`, `sheaf cluster` prefers ports outside the machine's range, and `cluster restart` reports a router that exits.
On a machine with the same range, the cluster's ports lay between 12,576 and 15,583, and all 27 operations passed, with three
rolling restarts. It is a preference: a folder keeps the ports that it has, and once other folders have reserved all the
ports outside the range, a new one takes ports inside it.

## Power cuts after direct writes

Since `cd28904`, a segment is written directly from 128 KiB up to its last whole block. The simulation's disk has no such
path, and a killed process loses no writes, so only `make check-hosts` tests that it is durable. A second run of it, with
seed 2, passed under a trace of `iomap_dio_rw_begin`: before each of the six cuts of all hosts, all nine replicas had
written about 10 MB directly.

That run has one size of segment, and reads only after the cluster has healed, so a peer could mend a lost tail unseen.
A one-off script at `ade52a0` therefore published 30 versions to one shard, with segments of 127 KiB to 147 MiB, and killed
every host within 8 ms of each confirmation, dropping its unsynced writes. It then booted each replica alone, with no
control plane, and ran `sheaf verify`. All 90 copies matched. The trace showed direct writes up to the last whole block in
all 81 segments over 132 KiB. With syncs turned into no-ops, the same script lost all three copies.

Not covered: a cut aimed at a compaction, which writes the same way, and a disk that refuses direct writes. The checker
also does not judge the hedge budget, the batch window or the choice of a client's thread, which changed since `0aefe36`;
it shows only that answers stayed right and in order, and that lookups ended near their deadlines at the latest.

## The loss of a zone

Since `4f28946`, a client whose three routers are all in its zone keeps a fourth connected, from another zone. The checker's
cluster has only three routers, so it never runs that code. The test was instead
[four cuts on separate machines](checker-runs.md#a-zone-is-cut-off), with four routers a zone. They are all the cuts that were run.

The first search passed 2,400 requests/s and failed 3,000. Every miss at 3,000 was on one rankers' machine of zone A, which lost
about half of its time to its host. Both cuts passed at 60% of 2,400, but that load was light for the servers. So the machine was
replaced, and a second search passed 4,400 and failed 5,200. In that search, two server machines applied their pauses 30 s late,
by a mistake in their start time. Two more cuts ran at 60% of 4,400.

| Zone cut off | Requests/s | Misses of its rankers: in the 9 s before | In the cut's first second | In its other 24 s | In the 11 s after |
|---|---|---|---|---|---|
| A, with the slow machine | 1,440 | 13 | 31 of 435 | 41 of 11,599 | 41 |
| B | 1,440 | 0 | 0 of 488 | 0 of 11,596 | 0 |
| C | 2,640 | 0 | 22 of 918 | 60 of 21,083 | 0 |
| A | 2,640 | 0 | 72 of 848 | 127 of 21,322 | 17 |

The outage of 7 s is gone: in their worst 100 ms, a cut zone's rankers still had 52% on time. The margin is small, though. Over
the 25 s of the last cut they had 99.10%, and in the third run zone A's rankers had 99.18% though their zone was not cut.

Not covered: 180 shards, where the earlier runs missed the gate; a publish during the cut; a client that starts during it; and
the old client on these machines. The publisher's ranker, at 2 requests/s, is counted in every zone's figures.

## The new read path (2027-01-07)

The engine was rebuilt, and a lookup can now be *mixed*: partly direct, and partly through a router.

### What the checker had stopped seeing

| Gap | Closed by |
|---|---|
| The planner now weighs calls against bytes, and the readers' requests became too small for a split plan: none in the 34 versions of a run. Nothing failed, since no rule asked for one. | `--split` steers the planner first, and a test requires answers under that plan. Larger requests for all readers were not tried: on paper the plan then hangs on the shapes that the publishers draw. |
| No fault cut a reader off from all nodes, or from all routers. | A fault that does, and excuses no server. |
| Freshness was not checked on `direct`. | It is, while no node is disturbed. |
| A status that awaits nodes was not read at all. | It may be stale, but may show no fork and no unpublished version. |

Tables with equal rows count as one content in the model. That merges only a repeated change or a delete of nothing, so the checks of rows are as before.

No client can see whether a lookup was mixed. The evidence is a planted bug that ends a lookup without its routed part once a direct call is answered.

### Every run

All shared 32 cores with builds and other tests, at a load of up to 108. No run of the checker broke one of the five promises, or any rule but the one on owed lookups.

| Commit | Run | Faults | Lookups | Owed lookups that failed |
|---|---|---|---|---|
| `0fc0507` | 10 shards, seed 11 | 95 | 136,200 | 61 of 25,053 |
| `0fc0507` | Split, seed 12 | 76 | 123,885 | 52 of 20,252 |
| `629a789` | Split, disasters, seed 13 | | | 2 of 25,132 |
| `629a789` | Live operations, seed 14 | | | 13 of 40,426 |
| `2e636ee` | 10 shards, seed 11 | 66 | 137,532 | 0 of 22,627 |
| `2d7f279` | 10 shards, disasters, seed 11 | 89 | 243,812 | 5 of 40,090 |
| `2d7f279` | Split, disasters, seed 12 | 75 | 250,513 | 0 of 47,992 |
| `2d7f279` | Live operations, seed 14 | 4 | 161,377 | 0 of 42,102 |
| `9ced1bf` | 10 shards, disasters, seed 11 | 83 | 263,570 | 0 of 47,188 |
| `9ced1bf` | Split, disasters, seed 12 | 118 | 256,799 | 0 of 50,515 |
| `9ced1bf` | Live operations, seed 14 | 4 | 132,069 | 0 of 37,686 |
| `455e04d` | 10 shards, disasters, seed 11 | 80 | 306,917 | 0 of 53,607 |
| `455e04d` | Split, disasters | 81 | 211,999 | 0 of 40,863 |

The three at `9ced1bf` took about 9 minutes together. The hour of `make check` has not been run on this engine.

**Every failure was a lookup with 3 s that its own client held back.** With every node 20 ms slow, or on a starved machine, the same client's
lookups of a few milliseconds came late, and the throttle then refused all kinds alike. `3a73ed2` spared a lookup with four times as long as
the late ones had, or took. That left five, on a new client that was cut off from the routers: they came just after one lookup had succeeded in
1,043 ms, and four times that is over 3 s. At `9ced1bf` only the late ones' deadline counted, and since `455e04d` the mean of the last few latencies does too. That burst came once in four runs, so the clean
runs after it are weak evidence, and the throttle's own test is the better.

**The simulation lost a shard,** in seed 8056 of the first 10,000, at `629a789`, with two replicas. The leader released a node's copy, and while
that save was under way a drain seated the same node again. The saved catalog still listed it as a holder, so the node that it replaced was released too.
Both copies went, and a fault took the third. The first release has the same code. Since `2d7f279` nothing is released until the seats are the saved ones.
With that change alone the seed ran the same up to the second release, which did not happen. All 10,000 passed at `2d7f279`.

**Planted bugs.** At `2d7f279` nine were run: the three new ones, the three refitted to the engine, the cache's two, and the dropped floor. Each was
caught in its first run. Before that, the third replica's took two. The other nine were not run on this engine.

**`kestrel` at 1,000 requests/s,** with TLS and all its trouble, on 60 x 3 shards. No answer was wrong.

| Commit | Machine | On time | Worst cut-over | p99 | Gate |
|---|---|---|---|---|---|
| `2e636ee` | Shared with other work; the load rose from 20 to 43 | 99.71% | 97.94% | 8.7 ms | Missed |
| `9ced1bf` | Other work paused | 99.95% | 99.60% | 6.1 ms | Passed |

The miss is put down to the other work, but that is one run of each, on different commits.
