# A client that had spent its ration of connections could not fail over

**Found by** a model tester of the fix for [router-restart-takes-all-descriptors](router-restart-takes-all-descriptors.md), which caused it. With 160 descriptors, eight threads and one replica of each shard paused, 51 of 72 lookups were lost, and some still failed once all nodes were well.

**Cause.** At the cap nothing was dialled, and nothing was ever given back. Silent and spare links kept their places. Our test demanded just that.

**Fix.** A thread that needs a node hangs up on the one that has been idle or silent for longest, [once that is no delay of the network](ration-hangs-up-on-slow-nodes.md). At the cap it also gives up links that have been unused for a second, for other threads.
Keeping strictly one link for each shard was not built, since every late reply would then cost a handshake.

**Cost.** Such a client pays a handshake for each failover.

**Test.** `UnderARationNodesAreDialledOnlyForCallsAndTakeThePlacesOfSilentOnes`. It replaces the test that demanded the refusal, and still holds the links to the ration.
