# A router that was short of descriptors aborted at a new model

**Found by** a model tester of the read path, with a limit that left room for the model's engine but not for one more event loop.

**Cause.** `Engine::Start` reports a shortage, but the model's `HotListService` made its loop with the constructor that throws.

**Fix.** `ServedModel::Start` makes that loop with `EventLoop::Start`. The router logs the failure, and tries again after 5 s.

**Test.** `test_a_router_that_is_short_of_descriptors_outlives_a_new_model`. **Cost.** None.
