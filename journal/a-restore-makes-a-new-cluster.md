# A restore makes a new cluster

2027-01-08

## The problem

A restored disk had the same cluster identity as the history that it was meant to replace. That history descends from the snapshots, so to a leader it looked like the newer truth.
The operator told the leader of the restore with an early `recover --next-version`, and the leader then guessed, node by node, which had been restored. Each guess bred a bug:

| Guess | What it did |
|---|---|
| A node with a later version and no seat was left out | [Missed drops and parked copies](bugs/restore-misjudges-nodes.md) |
| Nodes that share no seat with etcd's catalog were restored | [Deleted the restored rows](bugs/successors-undo-restore.md) |
| Any later catalog is suspect | [Held restores up](bugs/later-spares-block-restore.md) |
| Unless it has the same data | [Retired restored versions](bugs/later-spare-lowers-keep-versions.md) |
| Of two restores, the later has the later clock | [Stranded readers](bugs/second-restore-strands-unheard-readers.md) if it went back |
| A copy has the same witnesses at other addresses | [A rehearsal still replaced live rows](bugs/restore-drill-takes-over-live-cluster.md) through a lone spare |

Only the operator knows which disks were restored. So the operator now writes that on the disks.

## The design

`sheaf init --restore` draws a founding, and stores it in the blank catalog in etcd. `sheaf restore` writes it into a folder's witness record, mark and catalog, in that order, and keeps the old founding as an ancestor.
The hello already refuses every other founding. The leader gets proof as after any loss of etcd. Its first save ends the drafts, branches the lineage, moves the numbers to the clock and guards deltas.

The early restore, the leader's judgement of nodes and its outranking of routers are deleted. The guards against unstamped clones stay, and so does plain `--next-version`.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where does the new founding wait? | Nowhere: the command only prints it | Rejected. An empty etcd takes the first cluster that reports. With the binding and the new founding taken out, 11 of the 17 `Restore` tests fail. |
| | In the leader's memory | Rejected. An election forgot the old early restore in just that way. |
| | In the blank catalog | Chosen. A repeat prints the same ID. |
| What tells the leader to end the restore? | That record in etcd | Rejected. etcd can be lost again before the nodes start. |
| | A flag in the stamped catalog, which the first save clears | Chosen. It also lets the stamp tell its own repeat from an ID that is used twice. |
| Whom does a reader follow? | A founding whose parent is its own | Rejected. A second try with the same snapshots is a sibling, and a reader that slept through a restore meets a grandchild. |
| | The same origin, and the later clock | Rejected: that is the old bug. |
| | A descendant on any word; other kin only from a server that is not in doubt; never an ancestor | Chosen. A lone node of an abandoned restore is in doubt, and a cluster with a leader is not. |
| What do gRPC callers see? | The new founding, and routers accept its ancestors | Rejected. A fresh router has never heard of a sibling. |
| | The origin | Chosen. The field says whose numbers these are, and one descent has one series. Callers change nothing. |
| What becomes of a reader's cache? | It is emptied | Not built. A cache belongs to one version's identity, and a table's part carries over only if its checksum is the same. So the lost rows go as at any cut-over. |
| Does the first save raise the epoch to the clock? | Yes, as without a stamp | Rejected. Views of different foundings are never compared, and the second election that it takes could be a second cold start. |

None of the rejected options was built. A hello has at most 16 ancestors: the first and the latest.

## What went wrong on the way

- **A client could stay "joining" indefinitely.** Only a shard node's answer ended an outage, since a router may outlive its cluster. If the restored cluster's first answer came from a router, the client was content with it and asked no node.
  It showed in three of six runs of the scenario with a named model. `DirectoryAfterRestores.SoDoesOneThatReachesOnlyARouter` fails without the fix every time.
- **The controllers passed the lead round every few seconds.** A refused node calls the standbys, which took it for a sign that the leader was cut off. The outside checker found that, with a backup of the parent's etcd; a left-out witness does the same.
  The leader could have looked among its own refusals, but it keeps only 16. A standby now notes each stray's founding.
- **A new founding seemed to make a new epoch needless.** But every stamped snapshot shares that founding, and a later one has seen more elections. If its node first started after a loss of etcd, the leader took its catalog
  and refused the nodes with the confirmed versions. A restore now draws its epoch from the clock. It does so before the first save: starting over after it, as `--next-version` does, would be a second cold start.
- **`sheaf init` seemed to make `--next-version` needless after a total loss,** since both give fresh numbers. But only the second makes deltas to an export's tables need `--base`, so the step stays.

## The folder's mark

[Another cluster's disk passed for empty](bugs/foreign-disk-damaged-catalog.md) once its catalog, witness record and list were all damaged. An empty file named for the founding has no content to damage.
It also frees a node whose catalog cannot be read and whose copies prove nothing. The inference of an owner from copies' identities is deleted.
Ruling a catalog *out* by them stays: a released folder has no mark until its first new catalog, and without the rule a foreign one would be taken over.

## `syncfs` at a start

A folder that somebody else made was not synced in its parent. Measured on a 32-core machine with one ext4 file system, beside several builds:

| Call, 12 times each, alternately | Median | Worst |
|---|---|---|
| `fsync` of each parent | 20 ms | 31 ms |
| `syncfs`, with 150 to 460 MB dirty, and once 2.7 GB | 136 ms | 1,252 ms |

`cluster up` with 36 nodes took 4.3, 4.6, 4.2 and 2.4 s with it, and 3.7, 3.1, 2.5 and 2.9 s with it stubbed out, at a load average above 100. So it costs about a second there, and the runs are noisy.
Syncing parents is cheaper, but a restore by `cp` leaves the files unsynced too, so `syncfs` won. A failure is only logged, since the last replica must start on a disk that cannot sync.
The test sees the call, not a real power cut.

## What is left

- Left-out nodes that are each other's seeds keep answering, and running readers stay with them until they are stopped. One alone falls silent once the leader refuses it.
- A reader follows a rehearsal that runs at one of its own addresses while none of its own servers answers, and does not come back.
- If the newest snapshot had already stopped keeping the only whole version, the restored leader retires it after `retire_after_s`. Leave that snapshot out.
- Clients of `58e08e7`, and writers, must connect again.
