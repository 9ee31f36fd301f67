# A router that was in doubt could not tell a client that a model was dropped

**Found by** a model tester. One router's zone was cut off and missed `drop-model`; then a second zone and the controllers died. Up to 9 of 40 clients on the `routers` path read the model, for up to 1.5 s after their first lookup.
The direct and default paths did not.

**Cause.** The other router has only survivors, so it says that it is in doubt. It refuses a dropped model in the same words as one that it has yet to learn of, and those count only from a healthy router.

**Fix.** A router remembers the last 64 models that it saw dropped, and refuses them as removed, which counts whatever its health. It forgets one that a restore brings back, and all if the cluster is made anew, since that uses the same serials.
Believing the old refusal from any router was rejected: a cut-off one would deny a new model that survivors serve.

**Left.** A router that started after the drop still cannot tell.

**Also.** Nodes of release 6ff5b9c never say that a version was removed, so they cannot overrule a cut-off server after a drop. A comment said otherwise.

**Test.** `Routers.OneThatSawADropTellsOfItEvenInDoubt`, and `BatchRunnerTest.KnownGapARouterInDoubtThatNeverServed…` for what is left. No test covers the remade cluster.
