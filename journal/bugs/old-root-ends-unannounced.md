# Nothing warned when the root of the shown chain ended first

**Found by** a model tester who attacked [the fix for renewals under a new root](renewal-under-new-root-expires-unannounced.md). gRPC callers failed at the old root's end, even if they held both roots.

**Cause.** That fix went by the bundled certificates' own ends. It guessed that a root which is not shown is the caller's business.

**Fix.** The gauge and the exchange go by the end of each shown certificate's way up.
Rewriting this showed a second mistake in that fix: a replaced certificate was freed while the search for a later renewal still read the chain. It is now exchanged after the search.

**Test.** `ShownChainTest.EndsWithItsRoot`.
