# One unread gRPC answer stopped its connection at the next publish

Found by a model tester of the clients and connectors. Behind a proxy, one ranker paused with a large answer in flight. After a publish, every other ranker's answer waited behind it for 10 s.

[The order of versions](grpc-goes-back.md) holds newer answers until older ones have left, and stalls were judged only for the whole connection. An answer is now reset if a newer one waits behind it, its own window is shut
while the connection's is open, and it has not moved for 0.5 s [in which the caller answered pings](grpc-sound-caller-reset-at-cut-over.md). It is then never delivered, so the order holds.

Tens of milliseconds would reset sound callers on long links. Waiting for the call's deadline would stall the others for as long.

**Cost.** That call fails. If its ranker pauses just at the cut-over, the others still wait up to 0.75 s.

Test: `GrpcServiceTest.NorDoesOneThatIsNotRead`.
