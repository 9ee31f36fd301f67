# A reader's certificate from d8e12f5 passes as a gRPC server's

**Open.** Found by a model that reviewed the rights.

**Cause.** That release gave every certificate `serverAuth` and the loopback names, and the caller's own library judges the server. So only a caller that dials loopback is exposed, as to a router on its own host.
So do the certificates that 0.1.0 made for nodes and controllers. [New ones do not](node-key-passes-on-loopback.md).

**Attempt.** The authority's certificate was signed again for `grpc-ca.crt`, with a name constraint that permits only routers' subjects. Servers on loopback then showed a real set of `d8e12f5`.

| Caller | Constraint | Router | Reader and node |
|---|---|---|---|
| grpcio | Either | Accepted | Refused |
| Go, as `grpcurl` | Not critical | Accepted | **Accepted** |
| Go | Critical | **Refused** | Refused |
| Java 17's TLS | Either | Accepted | **Accepted** |

It protects one library of three, and would have a proxy that verifies its own clients with that file refuse them. It was not kept.
A second authority for gRPC alone would work, but every caller would need a new file, as when the authority is replaced, which is the cure already.

**Test.** `test_its_readers_certificate_does_not_pass_as_a_grpc_servers`, which is expected to fail.
