# Renewing an authority shut out certificates that it had signed

Found by a model tester of recent fixes, whose script was lost; the case was rebuilt from its title. With the renewed certificate beside the old one in `tls_ca`, a holder that names its issuer's
serial number, as `authorityKeyIdentifier=issuer:always` does, was refused, and a server with such a certificate did not start.

[The fix for renewals](renewed-authority-beside-old.md) dropped the old certificate, on the guess that one subject and key fit the same holders. Both are now trusted. The choice is made for each holder: of
the certificates that fit it and have begun, the one that ends last.

**What remains.** Such a holder ends with the old certificate, and the expiry gauge says so.

Test: `SecurityTest.ARenewedAuthorityLeavesInWhatOnlyItsOldCertificateFits`. The fixture's renewals had kept the serial number, which hid this.
