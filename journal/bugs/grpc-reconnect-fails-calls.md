# A gRPC call can fail when a router is added

**Open.** Found by a model that measured [how connections end](../ending-grpc-connections.md), where the designs that were tried are.

**Cause.** The router has the caller's library queue new calls before it gives notice. With retries off, grpcio fails the calls that it queued. A plain notice fails none, but lets two connections overlap, and so an older answer can follow a newer one.
A failed call was preferred.

**Test.** `test_a_caller_without_retries_loses_no_call_when_a_router_starts`, which is expected to fail.

**Wrong guess.** That the notice comes within seconds of the start. On a busy machine it took ten, and the test's first form passed.
