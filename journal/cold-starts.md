# A restarted witness catches up before it counts, and a cold start moves the numbers on

## The problem

[Proof](witnesses.md) is Paxos, which assumes that an acceptor never forgets. A disk that is restored from a snapshot forgets, and keeps its identity.
Model testers found [one](bugs/snapshot-restore-reuses-number.md) [way](bugs/old-witness-and-lost-etcd.md) [after](bugs/etcd-backup-revives-accepted-loss.md)
[another](bugs/accept-loss-on-etcd-backup.md) in which that lost a version or gave its number to other rows.

Each fix had asked readers what they had seen, and each left a hole or made one. A reader could be [late](bugs/second-claim-is-ignored.md), or
[hidden by another](bugs/restore-ignores-grpc-reader.md), and a lying one could [abort drafts](bugs/skip-forgets-lost-deltas.md) and
[stop publishing](bugs/claim-forfeits-absent-witness.md). We had written that no fix was possible, since a restore looks exactly like a power cut.
That was the wrong conclusion. The two need not be told apart if a power cut is treated as a restore.

## The rules

Restoring a disk takes a restart. So a witness is trusted to remember only once it has taken a proven leader's catalog, and any save that is under way, since it started.
Without a majority of those, an election is a cold start:

1. Proof needs every witness's report. That finds a version if any witness has it.
2. The first save moves the next number to the clock. That keeps the numbers apart if none has.

A reader's claim now only makes deltas need their base, and only if numbers were skipped.

## What each part gains

Each variant was built with one part changed, and run on [simulated restores](../tests/sim/README.md#restores), from seed 5,000,000.

| Variant | Seeds that gave a number twice | Also |
|---|---|---|
| As built | 0 of 300 | |
| No jump at a cold start | 118 of 300 | |
| A fixed jump of 1,000,000 | 57 of 300 | Two restores of one snapshot jump alike. |
| Always a drawn jump | 0 of 300 | In 6, the cluster went on below a lost version although the clocks were right. Readers then fail. |
| The clock in whole seconds, as in the prototype | 0 of 300 | But see below. |
| No wait for every witness | 0 of 300 | It fails 10 of 300 seeds with one old disk, where no version may be lost. |

We then set the clocks back to the snapshot's own moment at every restore, as a virtual machine without a time server would.

| The clock's unit | Seeds that gave a number twice |
|---|---|
| Seconds, times 1,000 | 118 of 2,000 |
| Milliseconds, plus the age of each report | 2 of 2,000 |

So nodes now report milliseconds. Those two seeds remain. Such a run and a quick power cut have the same disks and clocks, so only chance can give them different numbers.
More chance takes more digits, or numbers that run ahead of the clock, and then a restore a few seconds later ranks below the history that it replaces.
`ColdStart.ClocksThatRepeatTheVeryMillisecond…` pins it. The simulation itself sets clocks back by up to a year, where a repeat is too unlikely to show.

## Smaller choices

| Choice | Why |
|---|---|
| The nodes' median, and of two the earlier | One wrong clock, the leader's included, must not count. Numbers cannot come back from the future. |
| A clock beyond 2286 is ignored, and not clamped | Clamped clocks would all give the same number. |
| A server reports the highest skipped number that was named, and not one bit | A bit in a router that outlives the next power cut would make deltas need a base again. A number says which skip it concerns. |
| Servers are told the skipped runs | Otherwise one caller's absurd floor hides the others' again. |
| The leader still reads the highest number seen and named | Older servers send only those, and they arrive before a router can have heard of the skip. |
| A leader gives live witnesses that have caught up 2 s to promise | Otherwise a restarted one that syncs faster makes a cold start of a failover. |
| No jump while the next number is 1 | A new local cluster's first version is promised to be 1. Snapshots from before it can therefore reuse numbers. A router and clients that outlived such a restore failed every lookup of the second version 1, with no warning in `status`. So a reader's view of this founding now makes the jump after all; a false one costs only the 1. |
| A cold start leaves the highest published number alone | A proposed draft goes on with its lower number. So after an unannounced restore, readers of lost versions fail until the next publish. |

Inodes and file times were not tried as a sign of a restore: a snapshot of a block device keeps both.

## Two histories, and no etcd to choose between them

After a restore that nobody stamped, a node that was left out has the history that was given up. etcd's catalog keeps it out. But if it first returned while etcd was lost,
the leader went by ballots, and the history with more elections won. Versions that were confirmed after the restore then passed for another history.

| Option | Verdict |
|---|---|
| Call it an assumption | No: the numbers tell the two apart. |
| Draw the epoch from the clock at every cold start | Not built. Retired machines that start by mistake, and publish nothing, would outrank every later version. |
| Order all catalogs by the highest number published | Not built. A save that never came into force could outrank one that did. |
| Of catalogs that were in force, prefer the higher number | Not built. A version that the restore was meant to undo would stop the cluster, where ballots had kept it out. |
| Prefer the higher sequence, unless it has the lower number | Chosen. A cold start already moves the sequence to the clock. Both only rise within one history, so the rule never applies without a fork. |

etcd's catalog, and an administrator's choice, still come first. `LeftOutSpare` tries every order of return.

## Costs

Numbers have 13 digits after a full restart, and one witness that stays dead through it stops publishing until its loss is accepted.
Two places assumed small or consecutive numbers: an alert printed one as a float, and a following generator of the benchmark added 1 to the loaded version.

## What the simulation found

No seed gave a number twice. Six of the first 10,000 failed otherwise, for five causes. Each has a test now, which fails without its fix.

| Cause | Fix |
|---|---|
| With two replicas, one unreadable disk left a lone witness beside a free spare. That one's old disk and an old etcd then forked the history. | The spare stays a witness. |
| A founding was stored on a lone witness, which died with the leader and etcd. `init` was repeated, and later both clusters had proof. | A founding needs two witnesses. |
| Only a drained node was left, so an accepted loss found no witness, and undraining needed proof. | Accepting the loss undrains it. |
| A node took a catalog of a history that its own witness record had left behind. It then showed each leader the later history, and was refused by it. | It takes no such catalog. |
| A stamped folder had the cluster only in its witness record, and took a left-out node's catalog. | The folder's mark binds it. |

Our first guess at the lone witness was that drains had removed the others. We built that fix, and its test showed that a drain with no successor is refused.

Four more failures were the new runs' own. The simulated reader has no floor, so it must not complain that an accepted loss shows it an older version.
The publisher retried a refused part for ever, where a real one fails. The administrator needed to go on above the reader's view, which after a loss ranks above its versions.
And it needed to erase an etcd whose history no node has, which the manual now says.
