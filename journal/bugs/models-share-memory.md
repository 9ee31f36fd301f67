# One model can take all the nodes' memory

**Found by** a model that listed the known faults; another showed it on a local cluster. With 40 MB on each node, one model held versions of 4 MB until it
was refused. The default model's rebuild of 8 MB then got `no_space`. The error names the held versions, nothing is lost, and lookups go on.

**Cause.** A node has one budget, first come, first served. Drafts and retry keys are counted by model, and the catalog [keeps room for small ones](full-catalog-stops-other-model.md).

**Fix.** Each model now has [room for its deltas](../room-for-deltas.md), and further held versions leave room for a rebuild. There is still no quota.

**Why it first stayed open.** No rule seemed safe. These were thought through, and none was built.

| Option | Why not |
|---|---|
| Equal shares | One large model beside small ones is the usual case, and would be refused. |
| Keep room for every other model's rebuild | Clusters that are sized for one rebuild at a time would refuse publishes that work today. |
| Keep that room only from held versions | It refuses a canary that fits, and pins or one large table take the memory just the same. |
| Evict held versions | They were confirmed as saved. |

Only an operator knows the shares, so this needs a quota for each model, which is a new feature. Until then an administrator can discard or unpin.

**Chosen IDs** are the same fault. Placement is public, since readers compute it, so a publisher can put a whole table on one shard, and fill it with
fewer rows. The node's limit counts real bytes, so it refuses rather than dies. A secret salt would not help, as any reader gets it, and
`sheaf explain` names each ID's shard. A quota would have to count on each node. Refusing a lopsided table would not help either: as many times the rows as there are shards do the same harm.

On four shards of 40 MB, 500 rows of 64 KiB with IDs picked through `explain` took 33 MB of one shard, and another model's rebuild got `no_space`. With the IDs 0 to 499 it
was published. 633 chosen rows were refused with `no_space`. Every node stayed up, and the other model's lookups were exact throughout.

**An attempt at rebuilds.** Every draft was made to leave room for the largest rebuild of another model, as further held versions do. That passed the expected failure.
But on nodes of 40 MB it refused Tuesday's model of 16 MB beside Monday's, which is never rebuilt. The manual advises just such rollouts, and a node cannot tell which model will be rebuilt. It was not kept.

**Tests.** `test_one_models_held_versions_leave_room_for_anothers_rebuild`. `test_one_models_publisher_leaves_room_for_anothers_rebuild` is expected to fail.
