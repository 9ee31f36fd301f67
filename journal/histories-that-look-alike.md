# Only recorded descent, or an administrator, chooses between histories

2027-01-09

## The problem

[A stamp](a-restore-makes-a-new-cluster.md) says which disks were restored, but only readers ever looked at it. A leader with no etcd counted heads, and a node knew a clone by how many addresses differed.
The manual called what got through "assumptions". Model testers showed that [a healthy cluster took a rehearsal's rows](bugs/unstamped-rehearsal-ruins-live-cluster.md), and that [left-out nodes undid a stamped restore](bugs/left-out-nodes-win-empty-etcd.md).

So each assumption was tried again, with one question: is there any evidence that Sheaf ignores?

## Evidence that was being ignored

| Evidence | What it now decides |
|---|---|
| A node has a leader, or witnesses to ask | It believes no caller in what they could tell it. |
| One disk answers at one address, and a catalog has it at another | That catalog is a clone's. Before, it took most of the witnesses. |
| A catalog's ancestors | A leader prefers the descendant, a left-out node marks its answers, and [an unrelated snapshot](bugs/restore-prefers-earlier-clusters-snapshot.md) is refused. |
| etcd is lost, behind or [ahead](bugs/delta-lands-when-etcd-is-ahead.md) at a cold start | That is [a restore](bugs/delta-lands-on-restored-rows.md), since a power cut leaves etcd in step. |
| The leader's clock is ahead of the restored nodes' | [Theirs went back](bugs/restores-with-old-clocks-share-numbers.md). |
| Most witnesses' wall clocks leap | They may have [resumed from snapshots of memory](bugs/number-reused-memory-snapshot.md). |
| With etcd lost, most witnesses have stayed where their own catalogs list them | A newer one that has their disks elsewhere [is a clone's](bugs/clones-spare-wins-lost-etcd.md). |
| A folder has segments | [It is not empty](bugs/old-folder-counts-as-empty.md). |

## Options that lost

| Option | Why |
|---|---|
| A leader with proof takes no catalog that its own witnesses lack | Nodes whose loss was accepted must still give way. It asks instead whether the *offered* catalog's witnesses know it. |
| A node with a leader takes no catalog at all from a caller | It does not need to be that strict: a catalog of its own leader's ballot, with no new address or note, cannot be a clone's. |
| A refused node records that on its disk | A disk that may be another cluster's must stay unchanged. It remembers until it restarts. |
| With etcd lost, always hear the nodes out for 3 s | Built. A witness that died within those 3 s then stopped publishing, since all must report, and an older test showed it. Only a cold start waits now: nodes that have been running know whether they have met an heir. |
| `--base` after every cold start | It would stop every trainer after each power cut, and teach people to pass it blindly. |
| Numbers in microseconds | An older controller would later number far below readers' floors. |
| A large drawn jump at each restore | The next restore of the same snapshots would rank below this one half of the time. |
| Each restored cluster numbers in a residue class of its own | Quick deltas would run ahead of the clock, with the same effect. |

## What is left

In each row the two runs give Sheaf the same disks, messages and clocks, and need different outcomes. Each has an expected failure in `tests/bugs/test_histories_that_look_alike.py`, unless it names another.

| Harmful run | Harmless run that looks the same |
|---|---|
| Nodes and etcd go back together with no stamp, and a delta lands on the older rows. | A power cut at the snapshot's moment. The delta must go in. |
| Every witness that had a version goes back, no leader runs, and they serve the older one unmarked (`RecoveryTest.KnownGapWitnessesThatWentBack…`). | A power cut, after which only the nodes return. Reads must need no control plane. |
| The first, before a local cluster's version 1, which is then given again. | A new local cluster that is restarted. It is promised to start at 1. |
| Every clock goes back with the disks, or machines publish before their clocks are set, and a number is given again (`ColdStart.KnownGapClocks…`). | The first start from those disks. Only chance can part them. |
| A node that was left out of an unstamped restore brings back the later version. | The other disks went back by accident, and that node has the last copy of a confirmed version. |
| A node whose file names an unstamped clone follows it, and brings its catalog to others while the witnesses are away (`SpareWithACopysCatalog.KnownGap…`). | The witnesses had moved, and that node has the last record of a confirmed version. |
| Nodes whose loss was accepted, and that the command could not reach, vouch for each other if they have never stopped (`RecoveryTest.KnownGapNodesThatWereOnlyCutOff…`). So does a left-out majority that reaches neither the leader nor a restored seed (`KnownGapSoDoMostWitnesses…`). | The rest of the cluster is down. Reads must need no control plane. |
| Witnesses that are only cut off are all started again from snapshots, and the originals vouch for each other (`LeaseTermsTest.KnownGap…`). | They were moved with their disks. |
| Nodes with no leader follow a controller that runs on a copy of etcd, so a rehearsal's publish reaches them (`RecoveredCallerTest.KnownGap…`). | The controllers and etcd have moved. |
| The machines from which the witnesses were moved start in their place, beside an old or lost etcd. No node that knows better reports in time, or [there has been a cold start since](bugs/old-machines-outvote-witness-that-stayed.md). The later versions become another history (`Recovery.KnownGapTheOldMachines…`). | The node that knows them has followed a clone. |
| A new reader follows a rehearsal, which alone answers at its seeds. | It is the rehearsal's own reader, with the same file. |
| An earlier cluster's disk of the same name serves, marked, as the last survivor. | It is the last survivor. A new reader knows only the name. |
| `sheaf init` founds a second cluster while etcd is erased and every disk is away. | A new cluster. |
| Publishing waits for a dead witness after a cold start, which [one reboot](bugs/one-reboot-makes-a-cold-start.md) can then cause. | The rebooted witness has an old disk, etcd is as old, and the dead one has the only record of a version. |
| Publishing waits for a dead witness after the others [were frozen](bugs/frozen-site-vouches-through-its-leader.md), or one of them [has moved](bugs/snapshot-of-cut-off-witness-splits-majority.md). | The silent one is running elsewhere: their loss was accepted there, or it vouches with the original of the one that moved. |
| Publishing waits after [half of the witnesses are wiped](bugs/most-witnesses-wiped.md). | They had the only record of a pin. |

For the last three, narrowing the rule was considered: an intact etcd, or a witness that has stayed up, might speak for the dead one. But the witness that stayed up may have missed the save,
and an old etcd looks intact. `ColdStart.EtcdAndADiskOfTheSameMomentAwaitTheWitnessThatKnowsBetter` is that very run.

A model tester then tried to break this table. It showed that [frozen nodes](bugs/frozen-lost-nodes-vouch.md) do not belong in it. It also noted, rightly, that the rows on a delta and on version 1 are choices: the harmless run could be made to pay,
with a `--base` or a jump after every power cut. And a running router could tell `init` of the first cluster. All three were then tried.

## Four more attempts

Each was built, and run against its expected failure and the leader's tests.

| Run | Attempt | Result |
|---|---|---|
| A lone node follows a clone | It believes no caller that a member has moved | [Kept](bugs/clone-takes-lone-spare.md). The harmless run now needs a configured seed or controller. |
| A delta lands on rows that went back with etcd | Every cold start counts as a restore | Closes it, and fails five tests of plain power cuts. Every trainer would stop after each, so it was not kept. |
| Version 1 is given again | Every cold start moves the number, even from 1 | Closes it. But a local cluster that is restarted before its first publish would start at the clock, and the last release promises 1. Not kept. |
| A left-out node undoes an unstamped restore | The leader refuses a catalog that most of its witnesses' own disks lack | Failed. The scripted run still took the later catalog, and the real one had no outcome in 80 s. |

By reading, the last cannot work: the first restored node to start looks like any node that lags, and takes the later catalog from its peer before a majority is there to contradict it.

## Six more attempts

Each is a switch in `experiments/histories`, and was built and run. Each mends its run and breaks the twin, so none was kept.

| Run | Attempt | What it broke |
|---|---|---|
| Half of the witnesses are wiped | `auto-loss`: with etcd in step, the leader accepts their loss itself | Beside a backup of etcd, it went on without a confirmed pin. |
| A power cut beside a long-dead witness | `drop-silent`: three witnesses become two | When the dead one returned and another died, publishing stopped. Today it goes on. |
| A pause of 8 s beside a dead witness | `long-freeze`: only a freeze of 60 s counts | Witnesses that were frozen for 20 or 30 s vouched and gave proof, and a loss can be accepted in less. The tester's slower script for that still passed. |
| A second founding | `ask-routers`: `init` refuses while a router has a version | Both checks that erase a cluster on purpose, beside running routers, could no longer found it. |
| [An old folder's unread catalog](bugs/old-disk-unread-catalog-never-heals.md) | `unowned`: a disk that shows no owner is ours | Another cluster's catalog was overwritten. |
| [A forgotten key](bugs/forgotten-key-applies-twice.md) | `every-key` and `filter` | The catalog grows without end, or new keys are refused. |

For the pause, `--accept-loss` could wait out the longer freeze. That was not built: it delays every recovery by a minute, and a longer pause would still stop publishing.

Two rows have left the table of twins since: [witnesses that give way](bugs/witnesses-give-way-to-clone.md), and [a leader whose witnesses are long away](bugs/clones-spare-reports-first.md). In both, a third outcome suits either run: a mark, or a wait.

Two kinds of [simulated run](../tests/sim/README.md#two-histories-at-once) now assert this entry's rule, beside a clone and beside nodes that were left out.
