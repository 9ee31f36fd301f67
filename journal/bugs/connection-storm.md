# A crowd's handshakes make running lookups late (open)

**Found by** [the benchmark](../connection-storms.md), when thousands of clients arrive, and when all routers restart.

**Cause.** A client rests between dials when greetings are slow, but not while a call waits for one. It then dials at least four times a second, however long the servers' queues are, and in a storm every client's calls wait.

**Tried.** `experiments/storms-and-overload/rest-in-need.patch` makes such a client rest too, for up to 30 s. In a model of the queue, 2,500 clients then crowd the servers for 5.5 s in place of 56, and 300 for 0.2 s in place of 2.4.
On processes, 600 arrived at 20 x 3 on four cores of a very busy machine. In one run each, 233 were served in 30 s in place of 123, and both runs failed the restart of the routers.

It was not kept. The storm does not end, and a client cannot tell a crowd from processors that are full for another reason. One with no routers would then take minutes to reach its shards, where it takes seconds now.

**Tests.** `DialPace.KnownGapThousandsOfNewClients…` and `KnownGapRankersThatLoseAllTheirRouters…` run the real pace against that model.
