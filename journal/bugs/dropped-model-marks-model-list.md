# A dropped model got lists of models marked in a healthy cluster

**Found by** a model tester. With a deadline of 20 ms, one to three calls of `ListModels` were in doubt for each 24 drops.

**Cause.** The model's own engine could hear of the drop before the router's list of models did. The router took it for an engine that had
followed an earlier model of the name, and started another. Until that had a view, the router reported version 0, and lost its lease for every model.

**Fix.** An engine is replaced only if the model that it follows is not the listed one. That costs nothing.

**Test.** `AnEngineThatHearsOfItsDropFirstIsNotStartedAgain`.
