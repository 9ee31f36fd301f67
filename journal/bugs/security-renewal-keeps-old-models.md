# A renewal that took a model away left open connections alone

Found by a model tester of the guards.

**How it showed.** A running ranker's certificate was replaced by one for other models. It logged `reloaded`, and went on reading the old one.

**Cause.** A connection compared three of the grant's fields with the renewed one's. Models and the cluster's name were added to grants later.

**Fix.** `Grant::SameButForExpiry` compares the whole grant, and lives beside its fields. A connection is also replaced when a renewal ends sooner than the
old certificate, and not only when it ends later.

**Test.** `SecurityTest.ARenewalForOtherModelsReplacesOpenConnections`.
