# A cut-off router told gRPC callers that a published version was not

**Found by** a model tester of the fix for [cut-off-reader-denies-table](cut-off-reader-denies-table.md). A router that had just restarted beside a stale survivor answered `FAILED_PRECONDITION`.

**Cause.** A lookup that had waited for a version in vain heeded doubt only if its whole model was missing. By the code, a client's snapshot got the same final error.

**Fix.** Both get `unavailable` if the number is beyond all that the doubted servers know. A client's floor keeps its code, which is retried anyway.

**Test.** `OnlyAServerWithALeaseTellsASnapshotOrAGrpcCallerThatAVersionIsNotPublished`.
