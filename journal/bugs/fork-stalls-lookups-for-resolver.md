# Beside a slow name server, each fork stopped all lookups for 250 ms

**Found by** a model tester who attacked [the fix that caused it](fork-during-resolve.md). **Cause.** `fork()` paused the loops before it waited for the resolver.

**Fix.** It waits for the resolver first. **Test.** `Resolver.LoopsRunWhileAForkWaitsForIt`.
