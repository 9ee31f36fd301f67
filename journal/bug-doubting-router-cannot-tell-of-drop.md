# A router that is in doubt cannot tell a client that a model was dropped (open)

**Found by** a model tester. One router's zone was cut off and missed `drop-model`; then a second zone and the controllers died. Up to 9 of 40 clients on the `routers` path read the model, for up to 1.5 s after their first lookup.
The direct and default paths did not.

**Cause.** The other router has only survivors, so it says that it is in doubt. It refuses a dropped model in the same words as one that it has yet to learn of, and those count only from a healthy router.

**Options,** neither of which was built.

- Believe that refusal from any router. A cut-off router would then deny a new model that survivors serve.
- Have the router remember the serials that it let go, and refuse those as removed. A cluster that is made anew uses the same serials, and a restore can bring a model back.
  That refusal counts whatever the refuser's health, so a wrong one would fail lookups of a live model. This is the likely fix, once it is tested against both.

**Also.** Nodes of release 6ff5b9c never say that a version was removed, so they cannot overrule a cut-off server after a drop. A comment said otherwise.

**Test.** `BatchRunnerTest.KnownGapARouterInDoubtCannotTellOfADrop` pins the client's side.
