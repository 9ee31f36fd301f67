# A gRPC connection that had made no call was never told to dial again

Found by a model tester of [the fix before it](grpc-old-certificate-never-let-go.md). That fix remembered a certificate as genuine from its first call. A
standby that connected early, and first called after the authority was removed, had none, so it was refused for good. The handshake's verdict now counts.

**Test.** `test_the_authority_is_replaced_with_no_restart_and_no_failed_lookup` also keeps a channel that makes no call.
