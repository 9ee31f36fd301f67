# Routers could not find a new model after their seeds were replaced

**Found by** a model tester, with no fault. No router served the model, and every publish took 15 s.

**Cause.** Each model's engine starts from the addresses that the router read at its own start.

**Fix.** While an engine gets no answer and the default model's does, the router has it ask nodes of the default model's view. Passing those nodes as seeds, as was suggested, would have gone stale in its turn.
A router that starts is not ready until every model has a view, so a rollout stops there. A running one stays ready, since all would otherwise turn unready together, and take the sound models with them.

**Test.** `ARouterSeeksANewModelOnTheNodesThatHaveReplacedItsSeeds`, and `StartingRouterTest.ItIsNotReadyWhileAModelHasNoView`.
