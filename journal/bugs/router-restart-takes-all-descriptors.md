# A restart of the routers left a ranker without descriptors

**Found by** a model tester. At 90 x 3, a client of four threads went from 30 descriptors to 1,024, and still had them 200 s later.

**Cause.** With no router, each thread dialled every replica, whatever the limit. Nothing let them go afterwards.

**Fix.** If all replicas would not fit in three quarters of the limit, a thread dials only one for each call that needs it, and the process's links stop at that share.
Connections beyond a quarter are closed once a router has served for 10 s. An idle thread does that on a timer.
Such a client dials before it can hedge, and if one replica of each shard does not fit, its lookups fail where its host would have.

**Test.** `TooManyNodesAreRationedWithoutRoutersAndGivenUpOnceThoseAreBack`, and `UnderARationNodesAreDialledOnlyForCallsAndTakeThePlacesOfSilentOnes`.
