# A gRPC ranker with a new certificate stayed shut out

Found by a model tester of the gRPC port. After the last step of replacing the authority, every call on a long-lived channel got `PERMISSION_DENIED`.
The ranker had its new pair, but the connection stayed open, so its library never dialled again. An expired certificate that had been renewed on disk
did the same.

**Fix.** The router sends GOAWAY. If the authority was removed, the call that meets this is marked as not taken, and libraries repeat it on a new
connection. Near an expiry the call is served first. After an expiry it gets the error that says so, since a failed handshake would tell the caller
nothing.

**Test.** `test_the_authority_is_replaced_with_no_restart_and_no_failed_lookup` keeps a channel open across the steps.
