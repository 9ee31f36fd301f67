# An export saved another cluster's rows, though three of four seeds were sound

**Found by** a model tester of the operator's tools. Two clusters had no name, and one seed's address had passed to the other. 18 of 30 exports had the foreign rows, while `lookup` was always right.

**Cause.** [The fix for readers](reader-binds-to-foreign-seed.md) was only in their engine. `export`, `explain`, `clients` and a leaderless `status` have a probe of their own, which bound to the first hello, and then took the sound seeds for strangers.

**Fix.** The probe hears all seeds unbound, and decides by the readers' `FirstViews`. If they disagree, the leader settles it, or the command fails. `FirstViews` picks only the cluster: it drops routers' views, and one of those may be the newest.

**Cost.** With a foreign seed and no leader, these commands always fail, where they were sometimes right.

**Tests.** `NodeProbe.DoesNotChooseBetweenSeedsOfTwoClusters…` and `BindsToItsSeedsCluster…`. At first they failed with the fix too, since their fake seed, unlike a node, gave no view to an unbound caller.
