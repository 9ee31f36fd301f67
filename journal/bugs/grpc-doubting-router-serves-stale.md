# A router in a cut-off zone gave gRPC callers withdrawn rows

**Found by** a model tester of the core, under random load. A router and one replica of each shard lost the other servers. After a rollback, gRPC callers that also reached a sound
router kept getting the old version. Those that named the new one got `FAILED_PRECONDITION`, which gRPC does not retry, and whose advice is to forget the floor.

**Cause.** [The router's doubt](cut-off-together.md) was noted and told only on the native port.

| Option | Outcome |
|---|---|
| Refuse while in doubt | Rejected. The router sees the same when all other servers are dead, and then it must answer (promise 3). |
| Say `NOT_SERVING` in the health service | Rejected likewise: a channel with health checks would have no router left. |
| Refuse only first attempts, by gRPC's header | Rejected: a caller with no retry policy would never be served by the last survivors. |
| Say `UNAVAILABLE` for a number that it has not heard of, after 3 s with no leader | Built. Once a caller has seen the new version, its retries go to another router. |
| Tell the doubt in the response | Built, as `in_doubt`. The caller can then do what Sheaf's clients do. |

**Left.** A caller that ignores the field, and has not yet seen the new version, gets the old one. No router can mend that, since only the caller knows whether it reaches another.

**Tests.** `test_grpc_cut_off_zone.py`; what is left is its expected failure.
