# A lookup failed although the routers were back at new addresses

**Found by** a model that put back the strict form of [an eased test](../eased-tests.md). With every router moved, a `routers` client's next lookup failed as `unavailable`, 1.5 s into its 20 s.

**Cause.** A batch keeps the routers that were known when it was planned. The client fetched the new view, but the batch went on calling the old addresses until it gave up.
Only a change of a shard's holders planned it again.

**Fix.** A batch is also planned again when none of its routers is connected and the routes list others.

**Tests.** `BatchRunnerTest.ALookupFollowsTheRoutersToNewAddresses`, and `test_a_running_client_fails_no_lookup_after_all_routers_moved_before_it_heard`. Both failed before.

**A wrong guess.** The default path seemed never to find the moved routers. It does, but with one shard it has no reason to send them an ID, which is what the test had counted.

**Cost.** None.
