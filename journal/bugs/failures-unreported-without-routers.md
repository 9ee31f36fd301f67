# Clients reported nothing while no router answered

**Found by** a model tester: none of 248 failed lookups reached the servers' metrics.

**Cause.** Reports went only to the server that the client polls, which is a router if any is listed.

**Fix.** Without one, they go to the last node that answered.

**Test.** `AClientReportsToANodeWhileNoRouterAnswers`.
