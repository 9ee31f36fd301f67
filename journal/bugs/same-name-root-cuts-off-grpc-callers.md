# A new root with the old one's name cut off gRPC callers

**Found by** a model tester who attacked [the fix that keeps a chain's issuer](new-root-cuts-off-grpc-callers.md), with certificates that have no key IDs. Callers got "certificate signature failure".

**Cause.** `HaveOneIssuer` took a missing key ID for a match: "could not check" was "yes".

**Fix.** Both key IDs must be there and agree, or one key in the files must verify both signatures. A renewal without such proof [waits for the old certificate's end](renewal-under-new-root-expires-unannounced.md).

**Test.** `ShownChainTest.IsNotMovedToAnotherRootOfTheSameName`. The earlier test had required the guess, since its files had neither key IDs nor the root. That case is now in `HasAnyRenewalOnceItEnds`.
