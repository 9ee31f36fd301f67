# Older versions that were loaded again shared no rows with each other

**Found by** a model tester of [the fix for full nodes](full-node-cannot-reload-its-rows.md), which caused it. Nodes with 24 retained deltas started in too small a container, and served none of the older versions once it had grown again.

**Cause.** We built each version beside the relative that had most of its layers. The current version has all of them, so each older one got its own copy of every row that later deltas had replaced.

**Fix.** A version is built on the relative from which the fewest bytes of layers part it.

**What failed.** We first preferred any ancestor to a descendant. The tester then brought a version back between an old pin and its own successor, and it took 314 MiB in place of 238.

**Cost.** Some of the deltas' rows are then in memory twice, until those versions retire or the node restarts. Before either fix, the whole table was.

**Tests.** `Footprint.OlderVersionsThatComeBack…` and `AVersionThatComesBack…`.
