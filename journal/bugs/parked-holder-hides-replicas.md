# A parked copy hid a shard's replicas from a client

**Found by** a model tester of the core. A node of the client's own lane had parked a shard of another lane. When it let the copy go, small lookups failed on a healthy cluster.

**Cause.** The shard counted as in reach through that node, so the client called it directly and never dialled the replicas. After its refusal it still counted, so no router was asked.

**Fix.** Only replicas put a shard in reach. A holder that says that it lacks the rows no longer keeps a call from the routers.

**Test.** `BatchRunnerTest.ARouterIsAskedWhenTheOnlyHolderInReachLacksTheRows`. **Cost.** On the default path, a shard that has only a parked copy is read through a router.
