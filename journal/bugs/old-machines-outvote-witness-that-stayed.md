# Two former machines outvoted the witness that had the newest version

**Found by** a model tester of [our fix against clones](clones-spare-wins-lost-etcd.md). Two of three nodes were moved by copying their disks, and a version was published. Then etcd was lost, and the two former machines started beside the third node.
The cluster went on from the older version, and kept the newer as another history. [Seed 2000192](../seeds-that-fail.md#the-last) met the same rule with no operator's slip.

**Cause.** Most witnesses' disks were where the newer catalog did not have them, and knew nothing of it, which is how a leader knows a clone. That was so before if the former machines reported first. Our fix made it so in either order.

| Attempt | Result |
|---|---|
| Believe any witness that has the catalog on record, and reports from where that lists it | It passed the tester's case in five orders, but [let a clone's witness replace the live rows](clones-witness-wins-lost-etcd.md). It is `experiments/histories/witness-that-stayed.patch`. |
| Believe it only if the others' own catalogs list it at that address too | This was the narrowing that was left. It passed both orders. But a rehearsal on two copied disks, which the third live witness joins, lists that witness at its live address. Its rows replaced the live ones, in both orders. It is `experiments/histories/listed-witness.patch`. |
| Ask how the newer catalog came about, and not where the witnesses are | **Kept.** |

**Fix.** A copy of a disk is a restarted process, and has not caught up. So no clone can elect a leader without a cold start or an accepted loss. The lineage now counts the leaders since the last of those.
If a witness's own catalog is among them, or is the same leader's, then every election since had most witnesses' original processes behind it. The newer catalog is the live cluster's, and that witness does not dispute it.

The count rests on the same evidence as the skipping of numbers. An older server drops it, and then the leader disputes as before.

**Result.** Both orders pass. The seed's run is the same as before up to the moment at which the leader now takes the third node's catalog.

**Left.** If the move itself was a cold start, because most witnesses moved at once or all restarted since, the newer version still becomes another history. It stays on its disk, and `status` names it.
That run is exactly a rehearsal which one live witness has joined. In one order `cb1553f8` went on from the newer version, and so let that rehearsal in.
We expected the case in which only a spare knows the version to pass too. It does not, because the old machines have proof before the spare starts.

**Tests.** `OldMachines.*`, `Recovery.OldDisksAtNewAddresses…` and `Recovery.KnownGapTheOldMachines…`.
