# A gRPC caller got an older version after a newer one

Found by a model tester of unproven leads. With eight calls in flight on one channel, 9 to 26 answers in 60 cut-overs arrived after one of a newer
version, since each call was answered by itself.

**Fixed on the wire.** `ReplyOrder` sends no byte of a newer answer until every older one has left whole, and repeats a lookup that ends below the
connection's floor. [Serving gRPC through Sheaf's own door](../one-door-for-grpc.md) has the design.

**Still open in the caller.** The outside check passed once, and was taken for fixed. Its next run, on a busy machine, had 4 older answers in 8,726.
So a relay was put between grpcio and the router to read the frames. In three runs of 120 cut-overs, none of 41,473 answers ended on the wire after a
newer one had begun, while the program saw 6, 1 and 0 out of order. The library hands finished calls over in an order of its own.

No router can prevent that, since nothing tells it when a program has taken an answer. Pausing between versions would only be a guess at the caller's
speed. Nor can one router order the answers of several. So such a caller must compare on arrival, as the manual says.

**Tests.** `GrpcServiceTest.ASmallNewerAnswerDoesNotOvertakeALargeOlderOne` and `ALookupThatEndsAfterANewerOneIsRepeated`.
`tests/bugs/test_grpc_goes_back.py` is expected to fail now and then.

**A model tester tried to refute this, and could not.** It read the code, and did not repeat the capture of frames. The floor is checked and the answer queued in
one step, and a newer answer is released only when every older stream has closed. A router could also await a `PING`'s acknowledgement between versions, or allow one
stream at a time. Neither was built. They might make the race rarer, but show only what the library has read, not what the program has taken.
