# A gRPC reader that outlived a restore was ignored

**Found by** a model tester of the operator's tools. After every server was restored, a ranker went on sending `min_version: 5` to a cluster whose next version was 2. The numbers 2 to 5 were given again, and it read other rows as version 5.

**Cause.** Only requests for a view counted as evidence, and only if they named the founding. Neither gRPC callers nor clients of `6ff5b9c` do. We had dismissed floors, since a lookup may wait for the next version.

**Fix.** Such numbers now reach the leader too, as weaker evidence: they are passed over [as a publisher's base is](restore-ignores-publishers-base.md), and abort nothing. A floor that was only waiting is met by the higher number as well.

**What is left.** The deltas after such a skip need no base, and one caller's absurd floor hides the others', on any router. `KnownGapADeltaNeedsNoBase…` and the next in `RestoreEvidence` pin both.

Having the leader try each server's number, and not only the highest, was built and left out. It ends the pinned case, and breaks no other test of the control plane. But a router reports only its highest,
so an absurd caller that uses every router would still hide the rest. Servers would have to report several numbers, which was not tried.

**Test.** `Recovery.AFloorThatNamesNoFoundingIsPassedOverButAbortsNothing`, and the tester's check on real processes.

**Without the fix** in the leader, that test fails. Without the line in the gRPC service it passes, and
`test_a_new_leader_passes_over_a_number_that_a_caller_has_named` fails.

**Since.** The rules of a [cold start](../cold-starts.md) have replaced this, and close what was left. The tests are in `ColdStart` and `test_unseen_restores.py`.
