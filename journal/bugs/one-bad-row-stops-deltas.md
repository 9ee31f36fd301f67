# One damaged row stopped deltas until the next scrub

**Found by** a model tester of the store. Every try failed with "built different rows".

**Cause.** A delta's digest subtracts the row that it replaces, as found in memory.

**Fix.** A seal [verifies the rows and the index](../checking-memory.md) that it builds on. If they are damaged, it loads the table again and goes on, so the first try succeeds, even with one replica.

**First attempt.** Each node checked its memory after such an abort, so only the second try succeeded. That stays, for damage that passes a row's check.
Having the leader discount the odd replica would not have helped a shard with two.

**Tests.** `FlippedBit.FailsNoDeltaAndIsNotHiddenByOne`, `test_damaged_memory.py`.

**Cost.** That replica's seal waits for the load. Any seal that fails with `corrupt` makes one pass over its base's memory.
