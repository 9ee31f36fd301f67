# Raising the level without stopping a rolling upgrade

An older program drops the fields that it does not know when it writes a catalog again. A catalog of a higher level keeps it from reading one at all.

| Option | Why not |
|---|---|
| Raise the catalog's level at once. | Older nodes could neither follow nor witness it, so publishing would stop until most had been upgraded, and `safe-to-stop` would refuse them. |
| Raise it only once all servers are upgraded. | Until then an older controller could win an election and drop the fields. |
| **Two levels.** | |

The head in etcd, which only controllers read, has the writer's level from its first save. The catalog's own rises when every member is up and reports the new level. Until then the new fields are lost only if
etcd is lost too, and a leader takes an older node's copy.

The cost is that the upgrade cannot be undone once a new controller has led, and that older controllers are no standbys from then on.

A cluster of 6ff5b9c was upgraded one process at a time, once with the controllers first and once with them last. After each step both releases published, pinned and read, and at the end etcd was erased.
