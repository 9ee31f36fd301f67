# No new behaviour until every server is upgraded

## The problem

[Level 3](level-three.md) used its new fields from the first save of an upgraded leader. Older servers dropped them whenever they passed the catalog on, so
the leader guessed them back, asked upgraded witnesses for whole copies, and deposed older leaders. Seven bugs still had a gap each, pinned by tests: a cancelled
request [could apply](bugs/upgrade-loses-fields-through-old-node.md), an older leader [took an unguarded delta](bugs/old-leader-erases-delta-guard.md), a node
[could be a second stale](bugs/peers-word-is-a-round-old.md). Level 4 adds fields for cold starts, restores and records of input, and would have needed all that again.

## Options

| Option | Verdict |
|---|---|
| Extend the guessing to the new fields. | Nothing older records a table's files or a cluster's ancestors. |
| Stop all servers for an upgrade. | Lookups must not fail. |
| **Rely on no new field until the catalog's level has risen,** and admit only the last release's servers. | Nothing can be lost, so nothing is guessed. |

The level once waited only for shard nodes. It now waits for routers and running controllers too, since they also carry new behaviour. A member that is away holds it back,
because it may return with its old program. A controller that is away does not: nothing lists it.

etcd's head used to have its writer's level, so that older controllers stopped being standbys as soon as one new one had led. That protected fields which are now unused until
the rise, so the head has the catalog's level, and either release may lead during an upgrade.

A blank catalog stays at the lowest level. Starting it at 4 looks natural, but a leader on an erased etcd would then refuse the very nodes that hold the real one.

## What failed

I deleted the deposing of older leaders as code for level 2. Then I tried its case on real programs: upgrade everything, erase etcd, and let an older controller win.

| The older controller | Next publish |
|---|---|
| `6ff5b9c` | After 8 s. The nodes refuse its hello, so it hears none, and makes way by its own rule. |
| `58e08e7` | None in 90 s. It hears the nodes, cannot read their catalog, and waits for it. |

So the bug belongs to any two levels. The first row showed the cure: a node refuses any controller below its catalog's level. Unlike deposing, that needs no controller to remember
having led, which was [the old fix's gap](bugs/upgrade-old-leader-after-etcd-loss.md). Older routers are still admitted, since refusing one could only fail lookups. The status names them.

`ServedLately` keeps its case for a catalog of level 2, because nodes serve one before any leader has filled it in. The other cases are in `UpgradeStored`.

## Reasons instead of texts

Readers searched a refusal's text to learn that a version was removed or a caller limited, and the leader did so for a full disk.

| Where a reason could travel | Verdict |
|---|---|
| New error codes | Running readers would not know them, and programs switch on the codes. |
| A byte in the payload | One of the texts is compared whole. |
| The high half of the health byte, to everyone | A reader of level 3 takes any unknown health for illness. |
| **The same, only to peers of level 4** | No frame grows. |

One function still reads texts, for replies of level 3: without it, an older node could not overrule a cut-off one for a new reader. An encoded `Status` cannot grow, so a node's report
has a flag for a failed disk. Until a node is upgraded, the leader takes its full disk for a lack of memory, and may abort a draft that it would have let wait.

Two searches stay. etcd gives a past and a future revision one code. And `ExplainConflict` takes an ID from a message only to look it up in the files, for a better message.

## Testing an upgrade

I first meant to write a small ranker for the old Python package. But the old release has a whole outside checker, so `make check-upgrade` runs that one's readers, publishers and judge
while it replaces the servers. Every mixture must publish, and every lookup with a 3 s deadline is owed.

| Check | Result |
|---|---|
| Seven upgrades of 15 servers, two of them under today's clients | 669,723 answers with 133 million IDs were right, and none of 209,421 owed lookups failed. |
| The same, with both routers stopped for 4 s on purpose | Caught: 8 owed lookups failed. |
| 106 of today's scenario and interface tests, on servers of `58e08e7` | Passed, those of `in_doubt` included. |
| 87 of that release's, with its clients, on today's servers | One found a router that denied a model between losing its lease and saying so. All passed once that was mended. |
