# Clusters are named, and founded only on request

2027-01-08

## The problem

A leader with no catalog founded a cluster at the first publish or command, and a cluster's name was optional. Nine entries in `bugs/` came from those two choices:

| What nothing could tell apart | Bugs |
|---|---|
| A new cluster; one that has lost etcd while its disks are away | [A second cluster](bugs/blank-nodes-found-second-cluster.md), and from the guard against it two outages: [one](bugs/added-spare-blocks-first-publish.md), [two](bugs/new-cluster-awaits-stopped-seed.md) |
| A blank catalog that will stay; one that will give way | [A forgotten drain](bugs/blank-leader-confirms-undrain.md) |
| Version 1 of this cluster; version 1 of the last | [Other rows under a known number](bugs/grpc-remade-cluster-same-number.md) |
| A survivor's disk, seed or leader; another cluster's | [Adopted](bugs/unnamed-cluster-adopts-disk.md) and [changed](bugs/foreign-disk-changed.md) disks, a foreign [seed](bugs/reader-binds-to-foreign-seed.md) and [leader](bugs/publish-binds-to-foreign-leader.md) |

Each had been patched with evidence from addresses: a roll call of seeds, a rule about strangers, a vote of seeds among leaders. Each patch left the case where the addresses agree,
with a test that was expected to fail. Only the operator has the missing fact, so now the operator states it.

## The design

- `sheaf init` is the only thing that founds. A blank leader refuses every other change, in the place where a leader without proof does.
- It is a [command](ordering-commands.md) like the others, so a repeat of one call gets the same answer, and any other call a `conflict`.
- The first number is the [fresh one](cold-starts.md) that a cold start would take.
- A server or plain-text client with no name does not start.
- A catalog in force binds a disk for good, whether or not it has a version.

The roll call, the strangers, the seeds' vote and "a cluster with no version gives way" are deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| When may `init` act? | As soon as some witnesses can be chosen | Rejected. An installer's job may be retried. With etcd erased, one wiped node would then be enough for a second cluster. |
| | With a live, empty node in every seat | Chosen. With no spares, that is every node. |
| | Once every seed has reported too | Rejected: that is the roll call again, and its outages. |
| When do seats become fixed? | At the first draft, as before | Rejected. A replica that dies before it leaves a vacant seat, which blocks that draft. |
| | At `init` | Chosen. A node that comes later can still improve the spread, as a spare. |
| What does a repeat print? | Always success | Rejected. Whoever expects a new cluster must hear that an old one is there. |
| | `conflict`, or with `--if-new` success and `"founded": false` | Chosen. |
| How does `cluster start` know that folders are empty? | They hold no file | Fails when nodes start one by one: a node stores its witness record and the blank catalog at once. |
| | Always ask the leader | Rejected. `start` must work with the control plane down. |
| | No folder has rows, and no stopped node's bears a founding's mark; then ask the leader | Chosen. `up` has a leader and every node, so it just asks. That also founds an older release's folder that never published. |

## Wrong guesses

"Gives way" looked as if it could go altogether. But `init` is a save, and a leader can die when one witness has it. If that witness is away, the retry founds another cluster, and the witness would be foreign
for ever because of a founding that nobody was told of. So a witness record with no version, beside no catalog in force, still binds nothing.
`Founding.TheOnlyWitnessOfAnInterruptedInitJoinsTheClusterOfTheNext` holds that.

Founding at `cluster up` looked invisible to whoever then publishes. But three model-written checks mount small disks over the nodes' folders first, and `init` had already made the old disks witnesses, so the publish awaited them.
A leader could go on by itself while its catalog has no version, but a backup of etcd from before the first publish shows it the same. So the leader is unchanged, and `cluster up` and `start` accept that loss, only for a folder's first cluster while it has given no number.

A drawn name also breaks the old way to replace an authority, "make a new set in another folder". That step now needs `--cluster-name`. Without it servers refuse the new files, and keep the old.

## Tests

`src/control/init_test.cc` has the leader's rules, and kills the leader at each step of an `init`. In `tests/scenarios`, `test_founding.py`, `test_cluster_names.py` and `test_grpc_remade_cluster.py` use real processes.
Run with the programs of `58e08e7`, those show a second version 1, a foreign cluster's row, a publish in a foreign cluster, and a remade cluster's version 1.

## What is left

- `init` on a cluster whose etcd is erased, whose disks are all away, and whose seats empty nodes have filled, founds a second cluster. That is also how one starts again after a total loss. It reuses no number, and the old disks stay as they are.
- An earlier cluster's disk passes for a survivor's if it has the same name, or none. The second is what an upgrade with etcd lost looks like.
- A new local cluster starts at 1 however often it restarts first. So a snapshot of it from before its first publish, restored without `sheaf restore`, gives 1 again.
- While a controller of `58e08e7` leads, it founds by its own rule, and upgraded nodes tell it of no seeds to await. That takes an erased etcd and an empty node in every seat during an upgrade.
