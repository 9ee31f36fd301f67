# Describe() failed while only the routers were silent

**Found by** a model tester who attacked [the fix that caused it](cut-off-describe-is-stale.md). More than half of the calls failed, on clients whose lookups succeeded.

**Cause.** The first round of asking goes only to routers, and it had the whole 2 s.

**Fix.** Rounds last 250 ms, and later ones include nodes. The word of [its empty lookup](describe-trusts-cut-off-router.md) counts too.

**Test.** `Paths.DescribeGoesRoundASilentRouter`.
