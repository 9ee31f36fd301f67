# Servers admit a caller under a second root that has expired

**Found by** a model tester of [an earlier fix](root-expires-unannounced.md). The servers' files had two whole chains, and the caller's ended at its intermediate.

**Cause.** Only a process's own certificate ended with its chain. A peer's ended with its signer, where OpenSSL's verified chain stops.

**Fix.** Loading the files finds the end of each trusted authority's chain; of an authority's or a root's renewals that have begun, the last to end counts. That limits the peer in the handshake on both ports, in each review of an open connection, and in each gRPC call. Clients judge servers the same way. Open connections go by the current files, so a renewal of the peer's root keeps them.

Limiting the grant only after the handshake would have let a refused gRPC caller take a place among the connections.

**Cost.** Peers under an expired root that was left in `tls_ca` are now refused. Add its renewal.

**Tests.** `SecondRootTest.*`, and `test_a_grpc_caller_ends_with_a_second_root_and_returns_with_its_renewal`.
