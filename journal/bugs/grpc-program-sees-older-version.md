# A gRPC program can still be handed an older version after a newer one

**Found by** a model tester, with eight calls in flight on one channel. [The first account](grpc-goes-back.md) shows that the order on the wire is right, and that grpcio hands over
answers which it has read together in an order of its own.

**The attempt.** A newer answer now waits until the caller has acknowledged a `PING` that was sent behind the last older one. So the library has read and finished the older calls a round trip earlier.

| 60 s of cut-overs on two busy cores, alternately | Older answers, in three runs | Cut-overs | Answers |
|---|---|---|---|
| `cb1553f8` | 5, 5, 3 | 611 | 93,349 |
| With the receipt, built with `-O1` | 2, 0, 0 | 618 | 99,353 |

**It stays,** since it made the race rarer here, for one round trip at each connection's cut-over. The counts are small, and at a load of about 100 on 32 cores, one run still had 3 older answers in 60 cut-overs.

**What failed.** The first form asked for the receipt only when the connection next wrote, so a quiet caller's newer answer waited for ever. The tester's script and every older test passed, since their callers
always sent something. `GrpcServiceTest.ANewerAnswerWaitsUntilTheCallerHasAcknowledgedTheOlderOnes` hung, and I first blamed the test.

**Still open.** The receipt shows what the library has read, and nothing shows what the program has taken. Such a caller must compare versions on arrival. `tests/bugs/test_grpc_goes_back.py` at first ran the race, as `1db5e176` still has it, and often passed by chance. It now holds one answer in the library's parsing, and fails every time.

**No further attempt can work.** In that test the router gets the same frames as from a caller whose program took the older answer at once. Only a later call's `min_version` tells them apart, and a caller that awaits the newer answer sends none.
