# A gRPC caller that read at a trickle held its answers

**Found by** the model that mended [unread answers](../judging-open-calls.md), from reading its own fix.

**Cause.** Any byte counted as progress, so a few bytes a second kept 512 MiB for as long as the caller liked.

**Fix.** While memory is short, a call that has awaited its caller for 10 s is reset, however it moves. Memory now also counts as short for a second after the budget has refused somebody.
A least rate at all times was not built: it would be a guess at the link, and would fail slow callers who harm nobody.

**Cost.** In a shortage, a sound answer that takes over 10 s to cross its link is lost.

**Test.** `GrpcServiceTest.AnAnswerThatIsReadAtATrickleIsGivenUpWhileMemoryIsShort`. Without the rule, the answer was held for three minutes.
