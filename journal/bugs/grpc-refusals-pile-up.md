# Refusals that a gRPC caller never read grew without bound

Found by a model tester of [the new gRPC server](../one-door-for-grpc.md), which had caused it. A raw HTTP/2 caller opened calls and read nothing. Past
the limit of 1,024, nghttp2 queued a refusal for each, outside the holdings, and the router grew by 600 MiB in seconds.

**Fix.** A connection closes when its queue of frames is several times what its calls could need.

**Test.** `GrpcServiceTest.RefusalsThatAreNeverReadDoNotPileUp`.
