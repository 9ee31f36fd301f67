# A node's key passed as a router's with gRPC callers on loopback

**Found by** a model that reviewed [the first release's certificates](old-client-key-is-grpc-server.md).

**Cause.** Every server's certificate named loopback, from the time when one certificate ran all roles. A gRPC library checks the host, and knows nothing of rights.

**Fix.** Only routers' and etcd members' certificates name loopback, and those for which hosts are asked. Sheaf's own clients check no host. grpcio, Go and Java now refuse a node's key.
Certificates that exist keep their names.

**Cost.** None. **Test.** `CertificatesTest.OfTheClustersServersOnlyRoutersAreValidForLoopback`.
