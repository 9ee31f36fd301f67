# A gRPC connection kept the floor of a cluster that was gone

**Found by** a tester, which is a model.

**How it showed.** A cluster was made anew, and its two models were published in the other order. On a connection that had stayed open, every call with `min_version` 0 failed with
"version 2 belongs to another model".

**Cause.** A connection's answers never go back a version. It noted the new founding but kept the old floor, which gave way only if that number was not published.

**Fix.** The floor is dropped when the connection first reads another founding. That costs nothing.

**Test.** `GrpcServiceTest.AConnectionsFloorDoesNotOutliveItsCluster`.
