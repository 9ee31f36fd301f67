# With no leader, `status` needed rights to the default model

**Found by** a model tester. It failed with "no seed answers" for a certificate of `ctr-*`.

**Cause.** Only a caller with rights to all models could list them, and the fallback asked for `default`.

**Fix.** Nodes list the models that the caller's certificate covers.

**Test.** `RightsTest.WithNoLeaderStatusShowsJustTheModelsThatItsCallerHasRightsTo`.
