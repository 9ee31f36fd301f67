# A sweep reads its result back

**Problem.** [A mistake in a sweep](bugs/compaction-drops-needed-deletes.md) spoilt a version on every replica, and memory hid that until the next restart. Checksums of chunks cannot see it, since each file is what was written.

| Option | Verdict |
|---|---|
| Load each new chain, as a restart would | It needs the table's memory twice. |
| Compare each record with the rows in memory | It keeps retired versions alive, and damaged memory would fail a sound sweep. |
| Add up each new chain's digest from its files | Right, but merging 25 tiny deltas would read the whole table, for each retained version. |
| First compare what the removed and the added layers do, and add up the chain only if that differs or is cheaper | **Chosen.** |
| Start no sweep while a copy is set aside | It closes one way in, and a copy that nobody can mend would fill the disk. |
| Have the scrub add up every chain | Not built. A chain is now checked when it is loaded, sealed or rewritten, and it changes at no other time. |

Only the chosen one was built. `ChainCheck` shares the sweep's reader and none of its reasoning: the newest record of each ID counts, and that is all.

If a check fails, the sweep is discarded, the node reports damage, and the chain's segments are rewritten from memory. Otherwise the same sweep would fail for ever while the disk filled.

**Cost.** A sweep that rewrites a table's first layer reads that table once more, and the old files stay meanwhile.
