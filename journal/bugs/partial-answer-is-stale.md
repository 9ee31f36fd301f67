# A partial answer had cached rows of a version that was rolled back

**Found by** a model tester of the clients. After a rollback had returned, a lookup with `allow_partial` asked for some cached IDs and one of a paused shard. It got the
withdrawn rows, though the other shard knew better. A router that was cut off from all servers gave its gRPC callers such rows for as long as the cut lasted.

**Cause.** [The earlier fix](limited-caller-stale.md) demanded a server's word only for a whole answer. A lookup with a call of its own also asked nobody else,
since that call's failure would fail it, which is untrue with `allow_partial`.

**Fix.** Such a lookup asks other servers about its version, as one that is all cached does. If none answers, its cached IDs are unavailable too.

| Option with no word | Outcome |
|---|---|
| Fail | Rejected: `allow_partial` promises marks at the deadline, and one late router would raise errors in programs that rely on that. |
| Mark every ID unavailable | Chosen. The answer has no row, but still bears the number of the last version that its reader knew. |
| Give it the current number | Impossible: a reader that hears no server cannot learn it. 6ff5b9c gave the last known number too, with the stale rows. |
| Give it the number 0 | Rejected: that is older than the answer before it, and breaks promise 4 for every caller that compares. |

The checker's rule of freshness now passes over an answer in which every ID is unavailable. One found or missing ID still binds it.

**Cost.** A partial lookup that hears from no server loses its cached rows. One that has heard nothing after a quarter of its deadline makes an empty call, outside the hedge budget.

**Tests.** `PartlyCachedTest.*`, `test_a_part_must_be_fresh_if_it_tells_of_one_id`.
