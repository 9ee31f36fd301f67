# A new cluster forgot its next version

**Found by** a model tester of the operator's tools. `recover --next-version 1000` succeeded on a new cluster, etcd was erased, and the publish made version 1.

**Cause.** A cluster had no witnesses until its first draft.

**Fix.** A command founds the cluster too, unless it only concerns nodes.

**Test.** `Recovery.ANewClustersNextVersionOutlastsEtcd`.
Seen to fail in a build with the fixes taken out.

**Cost.** The seats are fixed from then on.
