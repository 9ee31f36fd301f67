# A drain or a replacement seated small spares while ample ones stood idle

**Found by** a model tester. Two seats went to spares of 65 MB, though two others had only 4 KiB less than the replicas' 108 GB. Rebuilds then failed with `no_space`.

**Cause.** A successor was either as large as the replicas, to the byte, or merely able to hold what was stored. The same sharp test kept replicas that shared a machine from moving apart. And one small replica made every spare of its size count as large.

**Fix.** Successors are ranked by the same steps of memory as vacant seats. Being as large as the replicas is one more step, in its place by size. It allows 1/64 less, unless that crosses another step.

**Rejected.** Moving replicas apart to any spare with room to rebuild. While the tables are small, a zone would cost a shard nearly all its room to grow. It was [chosen later](slightly-smaller-spare-loses-to-zone.md), since the other rule left shards in one zone.

**Cost.** A spare that already parks the shard loses to one on a higher step, which must copy it.

**Tests.** `SpareSizes.*`.
