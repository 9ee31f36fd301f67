# After a timely renewal, routers still showed the old intermediate

**Found by** a model tester who attacked [the fix for bundles](renewal-ignored-for-bundled-chain.md). gRPC callers that hold only the root failed at the old one's end, with no warning.

**Cause.** That fix changed what a process thinks of itself, but not the chain that it sends.

**Fix.** Each bundled authority is replaced by its latest renewal in `tls_ca`. **Test.** `ShownChainTest.HasTheRenewalByTheSameRoot`.
