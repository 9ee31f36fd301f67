# Idle routers' connections got all replicas of a full shard killed

**Found by** a model tester, who attacked [the fix for clients' connections](idle-readers-get-full-nodes-killed.md): 19 routers of 8 threads and 16 models, against nodes of 256 MiB.

**Cause.** Connections between servers were exempt, as if there were few.

**Fix.** A node whose memory is full turns routers away, beyond the same assured number. Nodes and controllers stay exempt.

**Cost.** A router's thread that all three replicas turn away fails its lookups of that shard.

**Test.** `ANodeWhoseMemoryIsFullTurnsRoutersAwayButNotOtherNodes`.
