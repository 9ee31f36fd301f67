# A bundled cross-certificate gave way to the self-signed root

**Found by** a model tester. It has the cause, the fix and the test of [new-root-cuts-off-grpc-callers](new-root-cuts-off-grpc-callers.md).
