# A copy is served before its checksum is known

2027-01-07

A node that misses a proposal, and learns of the version from another shard's peer, serves its copy without the catalog's checksum.
A model that listed the known limits asked whether that can give a wrong row. This is an argument from the code; no run has shown one.

| The copy was | It was checked against |
|---|---|
| Sealed | Each writer's tally for the shard, which is computed once for all replicas. The parts are those of the candidate with that identity. |
| Sealed on a base | The same, and the base by its identity. |
| Fetched | The digests of a peer, which came by its copy in one of these ways. |
| Loaded | The segments' checksums, and its own digests. |

So no crash, pause, cut, lost message, or old or damaged disk makes two copies of one identity differ. That takes damaged memory, which is
served until the scrub with or without the checksum, or a program that computes wrongly. The checksum is a second line against those.

Refusing to serve without it was rejected. A shard's last replica, with the controllers down, has nobody left to learn it from, and
the third promise says that it serves.
