# An authority that was renewed in time still stopped the cluster

Found by a model tester of the operator's tools. The new certificate, with the same key, was appended to `tls_ca`. When the old one expired, every process refused all work until it was restarted.

OpenSSL builds a chain with the first authority that is valid, and a grant keeps its chain's earliest end. Of certificates with one subject and key, the one that ends last is now chosen, provided that
it has begun and [fits](renewed-authority-drops-old-leaves.md). If one begins later, the files are loaded again at that time.

Test: `SecurityTest.AnAuthorityLastsAsLongAsItsLatestCertificate`.
