# Checking the promises from outside

The simulation runs the publication and repair code, but not the sockets, threads, TLS, real etcd or the client's start-up.
The outside checker covers those. It was written from the design, the public headers and the command line, and links
nothing of the service but the client. [docs/guarantees.md](../docs/guarantees.md) says what it checks today.

## Decisions

**Record first, judge later.** The benchmark checks each answer as it arrives, which works because it knows the versions
in advance. Here three publishers race and are killed, so what version 41 holds is often unknown until its publisher has
retried its key, long after readers saw it. So readers only write down, and the model is built afterwards. The same split
lets a record from many machines be checked, and lets a changed check be run on an old record.

**What a read stores.** Raw rows would be several gigabytes an hour. One hash of each answer is tiny, but cannot tell a
wrong row from a wrong "missing", nor name the ID. The reader stores a status and a 32-bit hash for each ID, draws from
192 fixed requests, and stores equal answers once. The hour's record is 860 MB, and takes about 7 minutes to check. Whole-table sweeps cover the IDs that those requests leave out.

**When a read is owed.** "Every shard has a live replica" is too strong: a replica that was just restarted on an empty
disk is live, and holds nothing. "The status says so" is too weak: there is no status while the control plane is down,
which is the case that matters. So a server counts from a status that shows it complete until a fault touches it.

**No timing in the short run.** A fault held for a fixed two seconds proves nothing on a slow machine, and a fixed limit
on latency fails there. The nemesis holds its faults until every reader has been answered three times. Only the long run
also demands that no single owed lookup fails.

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

No run of the unmodified service returned a wrong row, a false "missing" or an older version, or lost a confirmed one.
What broke was availability, the `--base` guard and the wording of errors.

## Where the checker was wrong

**It blamed the service for the injector.** The first splits showed readers stalled for 30 to 45 s. The fault injector
ran `nft` for each new connection of a named process, and a split names nearly all. It now diverts all traffic once.
Even so, on a machine at a load of 100 a split once slowed every packet for 8 s, and four owed lookups failed. The
injector now runs at a high priority.

**A lost version could go unseen.** The planted bug that leaves a copy off the node's list was missed in six runs of 30 s.
Any later write of the list hides it, so a crash must come right after the publish, and the crashes fell at random. The
large faults now mostly wait for a confirmation. That lost the data, and the checker still passed: the status showed no
replica as complete, so no read was owed, and then a full publish made the cluster healthy again. Reads are now also owed
whenever no fault is in force, and a shard with no holder at such a time is a violation.

## Planted bugs

All ten were caught. Runs last 30 s, each with a new seed.

| Bug | Caught in run |
|---|---|
| A copy is not listed on disk | 1, after the two changes above |
| The third replica is never tried | 6 |
| The other eight | 1 |

Twice, a stall on a starved machine passed for a catch of one of the first two: the finding read "In force: no fault".
Each patch now names the symptom that it must show.

## The hour

The figures are in the guarantees. The five promises held, and two stricter rules did not.

**Forty owed lookups failed**, 39 in one round and one in another, both with a split in force and nodes dead. In the
first, the median of even the successful lookups went from 1 ms to 88 ms as the faults began. The injector searched the
open files of every named process for each new connection, on the threads that carry the packets, and dead nodes are
dialled all the time. To tell that from a fault of the service, the same 57 rules were set to drop one packet in a
million, and six nodes were killed. Two runs of 7 s each, alternating:

| Injector | Median lookup | 99th percentile |
|---|---|---|
| As in the hour | 13.6 and 8.8 ms | 332 and 225 ms |
| No search when nobody listens | 1.1 and 0.6 ms | 12 and 8 ms |

That shows the injector slowing healthy traffic. It did not reproduce a failed lookup, which also took cores that other
work had saturated, so the injector is the likely cause and not a proven one.

**One commit gave no answer for 120 s.** Its parts were on nodes that then restarted, so it could never succeed. A leader
aborts such a draft after watching it for 10 s, and the watch starts again with each leader: there were 17 in 158 s.
Meanwhile rebalances were refused. The retry got a truthful failure. This is not fixed.

## Later commits

They got shorter runs: 258 faults at `4c79083`, 175 at `870786a`, and 143 at `c53b3f5`. None broke one of the five promises
or failed an owed lookup. In the second, a paused reader died of SIGHUP, which nothing in Sheaf sends, at the moment that
the shell that had started the run exited.

**The third found a cancel that was not final.** A publish had begun its draft and was still waiting for the answer when
the control plane was killed. The new leader confirmed a cancel of that key. The same command then repeated its request
to begin, found the key free, opened a second draft and published it. The controller could not tell a repeated request from
a new attempt. Each attempt now has an identity, which the draft's outcome keeps.
