# Node.js callers' calls hung when a router asked them to reconnect

**Found by** a model tester, who also tried the cure through a relay.

**Cause.** The router lowers its limit of streams to 0 before its notice, and never raised it. Node's library had by then handed some calls to its HTTP/2 layer, where they waited for a turn.

**Fix.** The limit is restored once the notice has been written. It cannot be submitted with the notice, since nghttp2 sends settings first.

**Test.** `GrpcServiceTest.AfterARouterStartsAConnectionGetsNoticeOnlyBehindItsLastAnswerAndLosesNoCall`.
