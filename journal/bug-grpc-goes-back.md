# A gRPC caller got an older version after a newer one

Found by a model tester of unproven leads. With eight calls in flight on one channel, 9 to 26 answers in 60 cut-overs arrived after one of a newer
version, since each call was answered by itself. `ReplyOrder` now keeps one connection in order. No router can order the answers of several.

[Serving gRPC through Sheaf's own door](one-door-for-grpc.md) has the shared cause and the fix.

**Tests.** `GrpcServiceTest.ASmallNewerAnswerDoesNotOvertakeALargeOlderOne` and `ALookupThatEndsAfterANewerOneIsRepeated`.
