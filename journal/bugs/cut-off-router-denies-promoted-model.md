# A cut-off router said, finally, that a promoted model had only held versions

**Found by** a model tester of [the fix for tables](cut-off-reader-denies-table.md). gRPC callers got `FAILED_PRECONDITION`, and tried no other router.

**Cause.** A denial in doubt became `unavailable` only if the lookup named a number above all that the router knew. With no floor it named none.

**Fix.** Any lookup that names no exact version could be met by a newer one, so in doubt its denial is `unavailable`.

**Test.** `CutOffNodesDoNotShowThatAModelHasOnlyHeldVersions`.
