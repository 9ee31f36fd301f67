# After a restore, no router that started ever became ready

**Found by** a model tester, who followed the runbook and left the routers running, as it allows. `cb1553f8` has it too.

**Cause.** A starting router asks its peers to call it back. They did so under an identity that the first answer had bound to the cluster before the restore, and so found "another cluster". One objection is enough.

**Fix.** `Reachability` binds to no cluster, in any role. Its tokens already tell processes apart.

**Cost.** A running node now also stops if another cluster's node of its name answers at its address, as it always did at its start.

**Test.** `ItsCallsGetThroughAfterARestore`.
