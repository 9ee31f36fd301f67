# A key with a passphrase made OpenSSL ask for it

Found by a model tester of the guards. After a renewal with an encrypted key, OpenSSL printed its prompt and read standard input on the event loop, for
ever if that was an open pipe. No password callback had been given.

Keys and certificates are now parsed with a callback that refuses, and the error says that a key must have no passphrase. It came with the change in
[hung-certificate-file](hung-certificate-file.md). `sheaf certs` still asks for an encrypted authority's passphrase, since a person runs it.

**Test.** `SecurityTest.AKeyWithAPassphraseIsRefusedWithoutAskingForIt`.
