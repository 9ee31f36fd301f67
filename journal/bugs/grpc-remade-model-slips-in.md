# A dropped model's caller slipped into the new model as the router learned of it

**Found by** a model tester who attacked [the first fix](grpc-reads-remade-model.md). A gRPC ranker that kept calling with the old floor got the new model in about one round of six.

**Cause.** The router checked the floor once, against the view that the model's engine had just then. A new engine's first view can come from a node that has not heard of the model. The floor passed,
the lookup was parked, and it started on the new model when that came.

**Fix.** `BatchRunner` checks the floor each time that a lookup starts, against the routes that it will use.

**Test.** `BatchRunnerTest.AFloorFromBeforeTheModelIsRefusedThoughTheLookupCameBeforeItsView`. **Cost.** None.
