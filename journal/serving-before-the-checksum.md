# A copy is served before its checksum is known

2027-01-07

A node that misses a proposal, and learns of the version from another shard's peer, serves its copy without the catalog's checksum.
A model that listed the known limits asked whether that can give a wrong row. By the code it cannot, and no run has shown one.

| The copy was | It was checked against |
|---|---|
| Sealed | Each writer's tally for the shard, which is computed once for all replicas. The parts are those of the candidate with that identity. |
| Sealed on a base | The same, and the base by its identity. |
| Fetched | The digests of a peer, which came by its copy in one of these ways. |
| Loaded | The segments' checksums, and its own digests. |

So no crash, pause, cut, lost message, or old or damaged disk makes two copies of one identity differ. That takes damaged memory that passes
its own checks, or a program that computes wrongly. The checksum is a second line against those.

Refusing to serve without it was rejected. A shard's last replica, with the controllers down, has nobody left to learn it from, and
the third promise says that it serves.

## Tried on real processes

Each case ran on two shards. A replica was cut off before the proposal from all but one node of the other shard, and was then left as the only shard node, with no controller.
Its stored catalog had the new version and no checksum for it. A new client asked for all 40,000 rows.

| The replica | Gave, of its shard |
|---|---|
| Had sealed as usual | Every row, exact |
| Had missed a part's second writing | Every row of the second writing, which it had fetched |
| Had missed a delta's base | No row |
| Had bits of its files flipped, before or after the seal, and restarted | No row: it set the copy aside |
| Had bits of the draft's rows flipped in memory before the seal | Every row, exact. It logged no damage, so the flips may have hit only spent buffers. |
| The same after the seal | Every row, exact, and it logged the damage |
