# A quiet client kept going back to a router that refused it late

**Found by** a model that put back [an eased bound](../eased-tests.md): 60 calls took 12 hedges, where 10 were allowed. No call failed.

**Cause.** The router kept each call for 875 ms and then refused it for overload, but answered probes at once. The pause between probes began at 10 ms, so the
first pauses changed nothing for a client with one call a second.

**Fix.** After a refusal for overload that took 250 ms or more, the pause is at least as long as that refusal took. A prompt call still resets it. The cost is that such a server is tried again later.

**Rejected.** A longest pause of 10 s, for 5 s. It would delay the return of every mended server.

**Test.** `SavingsTest.AQuietClientLosesNoCallToARouterThatRefusesLateForOverload`, which counts 12 without the fix. It was not shown on real processes.
