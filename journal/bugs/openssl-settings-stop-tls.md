# A system's `openssl.cnf` could stop every connection

**Found by** a model tester, with `MaxProtocol = TLSv1.2`, with `Protocol`, and with `SignatureAlgorithms`.

**Cause and fix.** A context inherits that file's settings, and only the lowest version was set. Now the highest is too, with the protocols' switches and the signatures.

**Cost.** The list of signatures is fixed, so a later OpenSSL's new kinds must be added to it.

**Test.** `test_the_systems_settings_for_openssl_stop_neither_port`.
