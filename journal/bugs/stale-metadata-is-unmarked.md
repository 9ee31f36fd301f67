# A stale version's metadata and shapes had no mark

**Found by** two model testers, one in Java and Go and one in C. Beside a survivor that had missed a publish, `metadata` named the withdrawn dense weights, with no error and no mark.

**Cause.** `sheaf_metadata` and `sheaf_describe_table` dropped `VersionInfo::in_doubt`.

**Fix.** They fail with `unavailable` in doubt. Two functions that end in `_marked` give the mark, and so do Java's and Go's records. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Test.** `test_a_call_raises_the_floor_and_is_marked_or_may_be_retried`.
