# A cross-certificate in `tls_ca` hid the end of the shown chain

**Found by** a model tester who attacked [the fix for the old root's end](old-root-ends-unannounced.md).

**Cause.** That fix climbed through all of `tls_ca`, though a gRPC caller has only its roots and what it is shown.

**Fix.** The gauge climbs only through those, so it warns until the cross-certificate is in `tls_cert`. **Test.** `ShownChainTest.GainsNothingByACrossCertificateThatItLacks`.
