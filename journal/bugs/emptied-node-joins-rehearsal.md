# A rehearsal recruited a live node that had an empty disk

**Found by** model testers, three times: through the notice of the rehearsal's leader, through [its nodes' gossip](emptied-node-joins-rehearsal-by-gossip.md) while the seeds were down,
and [while a seed was empty too](blank-seed-lets-rehearsal-recruit.md). A new live client then read the rehearsal's rows, unmarked.

**Cause.** A restored catalog lists the live addresses of nodes that were not restored, and a node with no catalog believed whoever called it.

**Fix.** It heeds no notice. It takes a caller's catalog only if one of its seeds, or the node itself, is a witness in that, and the catalog has no repair note.
A copy gets proof only from witnesses at its own addresses, and the first save of a cold start now records those. While its leader awaits a restore, the node joins no other cluster.

| Option | Verdict |
|---|---|
| Believe a caller once any seed has answered | Built first. An empty seed's answer shows nothing, and [a node whose seeds were dead](empty-node-with-dead-seeds-stays-empty.md) no longer joined its peers. |
| Believe no caller | Not built. A node is promised to catch up with no controller. |
| A rehearsal's stamp erases the live addresses | Not built. It does nothing for a clone with no stamp. |

**Cost.** With no controller, an empty node waits if every seed is dead or empty, and neither they nor it are witnesses, or the catalog has a repair note.

**Tests.** `EmptyNodeTest.*`, `ColdStart.ItsFirstSaveHasTheWitnessesWhereTheyAre`, and the simulation's clones, beside which a live disk is now wiped.
