# Older versions that were loaded again shared no rows with each other

**Found by** a model tester of [the fix for full nodes](full-node-cannot-reload-its-rows.md), which caused it. Nodes with 24 retained deltas started in too small a container, and served none of the older versions once it had grown again.

**Cause.** We built each version beside the relative that had most of its layers. The current version has all of them, so each older one got its own copy of every row that later deltas had replaced.

**Fix.** A loaded ancestor comes before a descendant. Only the oldest is built beside the current version.

**Cost.** The deltas' rows are then in memory twice, until those versions retire or the node restarts. Before either fix, the whole table was.

**Test.** `Footprint.OlderVersionsThatComeBackShareTheirRowsWithEachOther`.
