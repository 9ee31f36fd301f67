# Among lone survivors, an overloaded router failed lookups that had all their rows

**Found by** a model tester. With one replica of each shard left and the router overloaded, default clients lost up to 66 of 160 lookups of 30 ms. With the router dead they lost none.

**Cause.** [A shed question fails a doubted lookup](limit-ends-second-opinion.md), since the refuser may know better. But a router looks at the version before it queues a call, so its refusal for overload is an opinion.
A lookup already took it so while the question stayed open, and failed only if the refusal came late enough to end the question.

**Fix.** A shed question to routers fails nothing if each of them says that it is unhealthy and has just shown that it knows no better. A healthy router's refusal, or one for a limit, still fails the lookup.
Letting questions skip the router's queue was not tried: nothing would bound them.

**Cost.** The router has not asked its nodes, one of which may know better and be out of the client's reach. A quiet client still waits for that router, for up to seven eighths of its time.

**Test.** `RefusedOpinionTest.ARouterThatShedsAQuestionLateFailsTheLookupUnlessItIsInDoubtItself`.
