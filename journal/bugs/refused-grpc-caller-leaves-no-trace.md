# A gRPC caller that was turned away raised no alert

**Found by** a model tester, with a real Prometheus. The gRPC port only logged what Sheaf's own port also counts.

**Fix.** Both of its places now call `GrpcSetting::NoteDropped`.

**Test.** `test_a_caller_that_is_turned_away_shows_among_the_clients`.
