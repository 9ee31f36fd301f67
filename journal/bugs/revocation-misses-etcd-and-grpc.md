# Revocation misses etcd and gRPC callers, and believed any list

**Open in part.** Found by a model that read the manual's limits.

**A list's signature: fixed.** A list that was fetched over plain HTTP and appended could be forged, to revoke everybody or nobody. OpenSSL now verifies each list that has the name of a listed authority.
A failure refuses the file, so a running process keeps its last one, and `status` warns. Ignoring the list would let a thief in unnoticed.

A list still counts by its issuer's name, and not its key, since RFC 5280 lets an authority with a new key revoke what the old one signed. So a namesake with the same serial numbers inherits revocations, as it would with OpenSSL.
Its dates are still not checked: OpenSSL's answer to a lapsed list is to refuse everybody.

**etcd: an attempt failed.** etcd 3.4.23 ran with `--client-crl-file`. It refused a new connection as soon as the list named its key, but one that was open still wrote 30 s later.
Its members must be restarted to be rid of a thief, and replacing its authority, which has signed two certificates, takes little more. A list that was appended to its `ca.pem` stopped it from serving at all.

**gRPC callers: nothing to attach a fix to.** The thief runs the server, and the caller's library judges it, so no code of Sheaf's takes part. Even [a constraint in the file that callers trust](old-client-key-is-grpc-server.md) was heeded by one library of three.

**Cost.** A file with a list that a namesake signed is refused, until that list is removed.

**Tests.** `SecurityTest.ARevocationListInAnAuthoritysNameNeedsItsSignature`. `test_a_key_for_etcd_can_be_revoked` and `test_a_revoked_routers_key_does_not_pass_with_grpc_callers` are expected to fail.
