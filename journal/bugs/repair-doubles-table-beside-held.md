# A repair fetched a table that the node had, and found no room for it

**Found by** a model tester of the core. The oldest version shared one table with a held version and one with the current one, and never came back to a wiped replica.

**Cause.** A seal had one base for all its tables.

**Fix.** A table is carried from any of the node's copies that has its digest. Tables that are only similar were [a bug of their own](drain-hangs-beside-pin-and-hold.md).

**Test.** `TwoTableRepairTest.FetchesNoTableThatAnyOfTheNodesCopiesHas`.
