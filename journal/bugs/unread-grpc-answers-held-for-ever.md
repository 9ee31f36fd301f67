# Unread gRPC answers were kept for as long as their connection carried anything else

**Found by** a model tester. Ten unread answers beside health checks got every other caller's 1 MB lookup refused, 30 s later.

**Cause and fix.** Progress was kept for the connection, and is now kept for each call. See [the rule](../judging-open-calls.md).

**Test.** `GrpcServiceTest.AStalledCallIsResetThoughOthersOnItsConnectionGoOn`, which also has a half-sent request.
