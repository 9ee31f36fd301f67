# A client took a new model for dropped

**Found by** a model tester of values and versions. One shard node was cut off just before a model's first publish. A client that then asked it for a view
failed with "the model was dropped", for good.

**Cause.** Views are ordered by the last version that they release. While routers fill large caches, nodes hold versions back; a node that loses the leader ends its hold.
So its older catalog ranked higher, and a model that it did not know was taken for dropped.

**Fix.** A reader takes no view whose highest published number is below its own view's. Routers do the same, so they no longer stop serving such a model.
Ordering views by that number first was considered and not built: a client that had followed the lagging node would then be sent back to a held view.

**Test.** `DirectoryTest.OnlyACatalogThatIsNoOlderProvesThatAModelWasDropped`. **Cost.** None seen.
