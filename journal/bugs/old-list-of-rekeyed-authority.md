# A former authority's list stopped upgraded clients and servers

**Found by** a model tester of recent fixes, one of which had caused it. An authority had got a new key under its old name, by the manual's steps, which left its old list in `tls_ca`. Every upgraded process refused the file.

**Cause.** OpenSSL was asked to verify each list that had the name of a listed authority, and a failure refused the file.

**Fix.** That check is gone, and a list is believed as before. A leftover looks just like a forgery, and so does a sound list that an authority signed with its next key, as RFC 5280 allows.

| For a list that fails | Verdict |
|---|---|
| Refuse the file | Built, and taken back. A running server would also have gone on trusting the authority that was being removed. |
| Skip it | The sound one is then ignored, and a thief gets in. |
| Refuse it only if it names a listed key | A forger leaves that field out. |
| Believe it | Kept. A forger can shut holders out, but lets in nobody whom an absent list would not. |

**Test.** `SecurityTest.AListThatAnotherKeySignedDoesNotSpoilTheFile`.
