# A new model got lists of models marked in a healthy cluster

**Found by** a model tester. With a deadline of 20 ms, about two calls of `ListModels` were in doubt for each new model.

**Cause.** Until that model's engine had a view, the router reported version 0, and so lost its lease for every model.

**Fix.** Such a model counts as ready up to the last number by which it did not exist. Its own publish still waits for it.

**Test.** `Routers.AModelThatHasNoViewYetHoldsBackOnlyItsOwnVersion`.
