# Versions that come back take more memory than they had

**Found by** two model testers of [the fix for full nodes](full-node-cannot-reload-its-rows.md). Nodes with 26 versions restarted in a container that held only the current one, and then got their memory back.
The versions had taken 240 MiB, and now took 351 of 512. In a container of 336 MiB they took 267, and the next delta was refused. A restart in the larger container gives 240 again.

**Cause,** by reading. The oldest version is built beside the current one, and each later one on its ancestor. So they hold second copies of the rows that the deltas wrote.

**Open.** That fix first made it quadratic, at 479 MiB, and building each on its nearest relative brought it back to what it was before. Loading the newest first, each beside its successor, was not tried.

**Test.** `Loader.KnownGapOlderVersionsThatComeBack…`, in which 32 MB become 39.
