# After a timely renewal, no process with a bundled chain started

**Found by** a model tester of the fixes to certificates. `tls_cert` held the old intermediate, and `tls_ca` its renewal. The alert ended, but from the old one's end nothing started.

**Cause.** The check at loading took the earliest end in the bundle, while the gauge followed renewals.

**Fix.** Both use the end of the longest-lived chain. **Test.** `SecondRootTest.ARenewalAlsoReplacesWhatIsBundledWithACertificate`.
