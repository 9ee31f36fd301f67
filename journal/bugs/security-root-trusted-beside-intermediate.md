# A company's root let in its other intermediates

Found by a model tester of the guards.

**How it showed.** `tls_ca` held the cluster's authority and the company's root, as the manual advised, and a policy authority lay between the two. A
certificate from another department's intermediate read rows and published a version.

**Cause.** A root was left out of the trusted set only if it had directly signed another certificate in the file. Otherwise it was an anchor for chains
of any length. The same mistake brought a leaked key back: remove its intermediate from the file, leave the root, and the root vouched for it again.

**Fix.** Two rules, in `src/net/keyring.cc`.

1. An authority vouches only for certificates that it signed itself (OpenSSL's depth 0). No layout of the file can then admit another intermediate's.
2. That leaves certificates which the root signed directly. Where the file has an authority whose issuer is absent, a root counts as a possible ancestor
   and is left out, unless it cannot sign authorities or signed this process's own certificate.

| Option | Why not |
|---|---|
| Refuse a file with a gap beside a root | It stops, at the upgrade, every cluster that followed the manual, when the safe reading is plain. |
| Trust only the authority that signed the process's own certificate | Replacing an authority needs two trusted at once. |
| Treat any authority, not just a root, as a possible ancestor | Two intermediates listed without their root, as during a replacement, would cancel each other. |
| A separate setting for the root | The unsafe file would still load. |

**Cost.** A `tls_ca` that holds only a root, with the signing intermediate in each certificate's file, no longer works. The error says what to add.

**Tests.** `SecurityTest.ARootLetsNobodyInWhenTheAuthoritiesBelowItAreNotInTheFile` and `ARemovedAuthorityIsNotTrustedThroughItsRoot` fail without the
fix. `TheAuthorityThatSignedAServerStaysTrustedBesideAnIntermediate` guards the exception.
