# Silent routers delayed a new one by 2 s for each model

**Found by** a model tester. With 16 models, the only live router listened after 36 s.

**Cause.** Each model asked the same two silent routers for their hot lists.

**Fix.** A router that was silent once is skipped, and no model begins to ask after 15 s. Those left out start with empty caches.

**Test.** `ARouterThatWasSilentForOneModelIsNotAskedForTheNext`.
