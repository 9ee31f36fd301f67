# A certificate from a company's old root acted as an administrator

**Found by** a model tester. `tls_ca` had the old and the new root, and the server's chain ended with the new root as signed by the old.

**Cause.** The bundled chain was listed only up to the first certificate that any root had signed. The old root was then nobody's ancestor, and so was trusted.

**Fix.** Every bundled certificate on any way up to a listed root is listed, in whatever order they come.

**Not chosen.** Listing the chain up to the last certificate that a root signed, as suggested. That stops at a stranger in the bundle. And with two roots that signed each other,
it makes the cluster's own issuer an ancestor, so that nobody is trusted. No way up may pass a key twice.

**Tests.** `SecurityTest.ARootThatCrossSignedTheBundledChainLetsNobodyIn` and `RootsThatSignedEachOtherLeaveTheOwnIssuerTrusted`.
