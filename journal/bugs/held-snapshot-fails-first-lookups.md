# With lone survivors, a new client's first lookups of a held version failed

**Found by** a model tester of [second opinions for snapshots](drop-gets-no-second-opinion.md), which caused it. The model had no current version, and 8 of 8 new clients failed.

**Cause.** Snapshots now wait for first dials too. But [a client in doubt](unproved-leader-fails-first-lookups.md) dialled only the newest version's nodes as it connected, and there was none.

**Fix.** It dials those of every version.

**Test.** `Paths.ItDialsThemForAHeldVersionToo`.
