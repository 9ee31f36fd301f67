# An empty part of one save joined the next

**Found by** a model tester of recent fixes. A rank had no rows in the first save, and its rows of the second were missing from the version.

**Cause.** To save room, the catalog takes a part's tables from its rows, unless the folder has old files. [The comparison of parts](draft-mixes-ranks-across-two-seals.md) had that gap from the start.

**Fix.** A part with an empty table lists its tables.

**Cost.** 2 bytes for each table of such a part, while its draft is open.

**Test.** `test_an_empty_part_joins_no_later_save`.
