# Former witnesses vouched for an old version for as long as a partition lasted

**Found by** a model tester. Two of three witnesses were cut off during a drain, with a ranker. The rest published, and the ranker got the old version unmarked for all 24 s that it was watched.

**Cause.** A change of witnesses ends once most old ones have stored the joint catalog. But a node counted its lease among the witnesses of the catalog that it knew, so the two stayed a majority to each other.

**Fix.** A witness whose record names other witnesses than its catalog abstains.

**Test.** `NodeLeaseTest.WitnessesThatHaveStoredTheirOwnReplacementVouchNoMore`.

It is one case of [the rule for leases](../one-rule-for-leases.md), which has the options and the costs.
