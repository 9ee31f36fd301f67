# Empty bags passed a caller's limit

**Found by** a model tester. A gRPC caller that was limited to one ID a second got ten answers of 244 MiB in 7 s.

**Cause.** The limit counted IDs, but each bag costs the router a vector, whether or not it has any.

**Fix.** A lookup counts its bags if they are more than its IDs. Adding the two would have tightened every limit on ordinary pooled lookups. Sheaf's own clients pool for themselves.

**Test.** `GrpcServiceTest.ALimitCountsEmptyBags`.
