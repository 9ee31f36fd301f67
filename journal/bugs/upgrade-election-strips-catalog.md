# During an upgrade, an election dropped the catalog's newer fields

**Found by** a model tester, as a sibling of [upgrade-loses-fields-through-old-node](upgrade-loses-fields-through-old-node.md) that needs no loss. With the controllers upgraded and the nodes not yet, etcd restarted
while a save had reached only the witnesses. The next leader took that save from an older node, without the newer fields, in place of etcd's whole copy.

**Cause.** As there. The first fix needs an upgraded witness.

**Fix.** A catalog that has none of the newer fields takes them from etcd's, which it follows (`control/lost_fields.h`). What the one save between them added is rebuilt where that matters: a dropped model's keys are marked,
and a rollback that it began is aborted.

**Wrong guess.** Dropping the save, since etcd lacks it and so nobody was told of it. That holds only if etcd was not restored, which a leader cannot know.

**Test.** `Recovery.WithNoUpgradedWitnessTheNewerFieldsComeFromEtcd`.
