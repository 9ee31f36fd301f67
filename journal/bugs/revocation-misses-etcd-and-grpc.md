# Revocation misses etcd and gRPC callers, and believes any list

**Open.** Found by a model that read the manual's limits.

**A list's signature: a fix was taken back.** A list that is fetched over plain HTTP and appended can be forged. [Checking it did more harm](old-list-of-rekeyed-authority.md).
Its dates are not checked either: OpenSSL's answer to a lapsed list is to refuse everybody.

**etcd: an attempt failed.** etcd 3.4.23 ran with `--client-crl-file`. It refused a new connection as soon as the list named its key, but one that was open still wrote 30 s later.
Its members must be restarted to be rid of a thief, and replacing its authority, which has signed two certificates, takes little more. A list that was appended to its `ca.pem` stopped it from serving at all.

**gRPC callers: nothing to attach a fix to.** The thief runs the server, and the caller's library judges it, so no code of Sheaf's takes part. Even [a constraint in the file that callers trust](old-client-key-is-grpc-server.md) was heeded by one library of three.

**Tests.** `SecurityTest.KnownGapAForgedListRevokes`, `test_a_key_for_etcd_can_be_revoked` and `test_a_revoked_routers_key_does_not_pass_with_grpc_callers` are expected to fail.
