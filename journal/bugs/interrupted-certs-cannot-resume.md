# A first `sheaf certs` that was interrupted could not be run again

**Found by** a model tester who attacked [the guard of the authority's key](certs-overwrites-authority-key.md), which caused it. It was never released.

**Cause and fix.** A key without its certificate is now refused, and a crash left just that. The certificate is written first, under another name, and renamed once the key is stored.

**Test.** `CertificatesTest.ARunThatEndedBetweenTheAuthoritysTwoFilesIsResumed`.
