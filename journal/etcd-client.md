# Telling "failed" from "unknown" in the etcd client

**Problem.** A publish is one etcd transaction, and the publisher must be told the truth. gRPC reports a refused
connection and a reply that was lost with the same `UNAVAILABLE`, so a plain client has to call every error unknown,
and a dead member would make that common.

**Choice.** Before each transaction the client makes a linearizable read, which is safe to repeat, and so moves on until
it finds a member with a quorum. If that fails, the transaction was never sent. Only a failure in the short time after
it is unknown. The price is one more round trip for each write of the catalog.

Only `INVALID_ARGUMENT`, `NOT_FOUND` and `OUT_OF_RANGE` count as proof that a transaction that was sent did not apply.

**Failing over.** The client does not give gRPC all the addresses. A paused member keeps its connection open, so gRPC
would go on sending to it. The client keeps one channel, waits 400 ms on it (doubling each round, 3 s in all), and
then throws it away and opens a new one to the next member. That also avoids the back-off of a channel that has failed.

**What went wrong.** The first version paused a fixed 100 ms between rounds. With a wrong certificate, which fails at
once, that made about 25 rounds of handshakes a call and three lines of gRPC's log for each. The pause now grows with the
timeout.

**Testing.** The controller's simulation runs on a fake. So that the fake cannot drift, one set of checks runs against
both it and a real three-member etcd (`tests/end_to_end/etcd_test.cc`).
