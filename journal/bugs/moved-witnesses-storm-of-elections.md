# Witnesses that moved together caused a loop of cold starts

**Found by** a model tester of [our fix for a witness's copy](copy-of-witness-beats-second-cut.md), which caused it. No release had it. When most witnesses restarted at new addresses within 3 s, the leader made a cold start every 30 to 70 ms, and each went into the history.

**Cause.** A move is [not recorded while the old process may have a lease](namesake-node-serves-stale.md). So the first save kept the old addresses, the leader's majority still rested on moved witnesses, and it started over.

**Fix.** The leader makes its first save only once it can list most witnesses where they are.

**Cost.** Proof returns up to 3.25 s later after such a move. A publish would have had to outwait that lease anyway.

**Test.** `LeaseTermsTest.WitnessesThatMoveWithinTheirLeasesMakeOneColdStart`.
