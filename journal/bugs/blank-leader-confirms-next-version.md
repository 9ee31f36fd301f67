# A leader that had heard no node confirmed commands

**Found by** a model tester of the operator's tools. After a restore, `recover --next-version` and `keep-versions` succeeded before the nodes were started, and were lost when the first catalog arrived.

**Cause.** With no catalog, there is nothing to prove, so the leader edited a blank one.

**Fix.** It confirms no command until every seat has a live node, none of which knows a cluster. Until then `models` and `versions` fail, where they said that nothing was published.

**Test.** `Recovery.ALeaderThatHasHeardNoNodeConfirmsNothing`.
Seen to fail in a build with the fixes taken out.

**Cost.** Those settings cannot be made before the nodes run.
