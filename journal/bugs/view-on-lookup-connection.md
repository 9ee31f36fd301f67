# A reader could run a router's handlers on the wrong thread

**Found by** a model tester of the read path. Well-formed requests for views, sent on connections that were opened for lookups, corrupted a router's heap within seconds.

**Cause.** A connection's handlers run on the thread that its hello's purpose picked. Every handler had to be safe on any thread, and those for views, the
router's state and the leader's notice were not.

**Fix.** `Server::Dispatch` passes a message whose route lists no loops to the server's own. That covers every role, and handlers yet to be written. Refusing such messages
was rejected, since Sheaf's clients send their reports on the connection for views. `Responder::peer()`, which was safe only on the connection's thread, is gone.

**Tests.** `Server.AHandlerWithNoLoopsRunsOnTheServersOwnWhateverTheConnectionsPurpose` fails without the fix. `AnyMessage` sends a router every message on every
kind of connection; it passes in a plain build even without the fix, and is there for ThreadSanitizer. `ShardServerTest.AnswersEachMessageOnEveryKindOfConnectionDuringAnUpload`
does the same for a node. `tests/end_to_end/any_message_test.cc` asks each role of a real cluster which messages it serves, sends those empty, and calls each gRPC method.

**Cost.** One hop between threads for such messages. Lookups take none.
