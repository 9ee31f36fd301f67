# Revocation misses etcd and gRPC callers, and believes any list

**Open.** Found by a model that read the manual's limits.

**A list's signature: a fix was taken back.** A list that is fetched over plain HTTP and appended can be forged. [Checking it did more harm](old-list-of-rekeyed-authority.md).
Nor would a check make a fetched list safe to append, since the same text can hold an authority. Its dates are not checked either: OpenSSL's answer to a lapsed list is to refuse everybody.

**etcd: an attempt failed.** etcd 3.4.23 ran with `--client-crl-file`. It refused a new connection as soon as the list named its key, but one that was open still wrote 30 s later.
Its members must be restarted to be rid of a thief, and replacing its authority, which has signed two certificates, takes little more. A list that was appended to its `ca.pem` stopped it from serving at all.

**gRPC callers: three attempts failed.** The thief runs the server, and the caller's library judges it, so Sheaf has a say only in the certificates and in the file that callers trust.
`experiments/revoking-for-grpc` tried each with grpcio 1.78, Go's `grpcurl` and Java 17's TLS.

| Attempt | The router | The thief |
|---|---|---|
| The list goes into the callers' file | Java refuses the file | grpcio and Go accept |
| The certificate demands a stapled OCSP answer, which a thief cannot get | Not run | All accept, with none |
| The file has the router's own certificate in place of the authority | All accept, **until it is renewed** | All refuse |

The last shuts the thief out, but as the default it would turn each renewal into an outage of every caller that lacks the new file. The manual offers it.

**Tests.** `SecurityTest.KnownGapAForgedListRevokes`, `test_a_key_for_etcd_can_be_revoked` and `test_a_revoked_routers_key_does_not_pass_with_grpc_callers` are expected to fail.
