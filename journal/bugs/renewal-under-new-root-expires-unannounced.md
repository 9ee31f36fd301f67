# A renewal under a new root hid the end of the chain that is shown

**Found by** a model tester who attacked [the fix that keeps a chain's issuer](new-root-cuts-off-grpc-callers.md). The gauges moved on, and gRPC callers failed when the bundled certificate ended.

**Cause.** `RenewBundle` took only renewals by the same issuer, but `ChainEnd`, which sets the gauge, takes any.

**Fix.** The tester offered two, and each serves other callers, so both are made. A router's gauge stops at the end of what it shows, which warns of callers that hold only the old root.
Just before that end it shows any renewal, which keeps those that hold both. Other roles are left alone: their callers trust the signer itself, and a warning would be false.

**Wrong guess.** The earlier fix took "which renewal to show" for a question about the files alone. It also depends on the time.

**Tests.** `ShownChainTest.StaysUnderItsRootAndItsEndIsExported` and `HasAnyRenewalOnceItEnds`.
