# One flipped bit in one replica failed every export until the scrub

**Found by** a model tester of the operator's tools. No wrong row was exported.

**Cause.** Only the receiver noticed, by the digest, when the rows were already written. Each try began with the same node, which was never told.

**Fix.** A node [verifies](../checking-memory.md) a table before it scans it, and each row that it sends. It refuses with `corrupt` and mends itself, and the scan goes on at another
holder as after any failure. Damage that passes the parity still fails the export.

**Test.** `FlippedBit.EndsAScanBeforeItSendsAnything`.

**Cost.** One more pass over a table's memory for each export, whole repair or rebalance.
