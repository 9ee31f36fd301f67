# A gRPC caller got a remade cluster's rows under a number that it had read

Found by a model tester of the clients and connectors. The cluster was erased and made again while a router lived, and version 1 on an open connection had other rows.

Only numbers were compared. A connection now remembers, for each model, the founding of the cluster that answered it. Once that has changed, a request that names a version is refused, until one starts from 0.
A lookup during which the router changed clusters is asked again.

A new connection, and callers that share one with another who has sent 0, carried only a number. So each answer now names its `cluster`, and a request that sends that back with the number is refused by any other.
It costs 34 bytes each way.

**What remains.** A caller that does not send it. Its request equals that of a caller who read the new cluster through another router. Refusing a new connection's first number would make every right caller drop its floor at each
redial, and requiring the field would refuse every existing program.

**Tests.** `GrpcServiceTest.ANumberThatAConnectionHasReadIsNotMetByAnotherCluster`, and `test_grpc_remade_cluster.py`, whose case without the field is expected to fail.

**Since closed** [by design](../founding-on-request.md). A remade cluster's first number comes from the clock.
