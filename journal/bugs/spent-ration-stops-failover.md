# A client at its cap of descriptors does not fail over

**Found by** a model tester of recent fixes. With no routers, 160 open files and one replica of each shard paused, over half of its lookups failed. The new ration of connections refuses needed dials, and closes no spare link.

**Still open.** The fix in `experiments/spent-ration` passes that script and `calls_test`, but the read simulations were not run on it.
