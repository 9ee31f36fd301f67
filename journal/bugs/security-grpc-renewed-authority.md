# gRPC callers expired with their authority's old certificate

Found by a model tester of the guards. A verdict on a certificate was remembered, with its chain's expiry, for as long as the authority's key stayed.
A renewal with the same key therefore never reached it. A verdict now lasts only until the keys change.

[Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `test_a_grpc_caller_outlives_the_old_certificate_of_a_renewed_authority`.
