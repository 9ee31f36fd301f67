# `safe-to-stop` believed an old backup of etcd

**Found by** a model tester of the operator's tools. A leader that still awaited its witnesses took a silent node for the spare that it had once been.

**Fix.** Until it has proved its catalog, a leader says no for a node that has not reported.

**Test.** `Seating.AnOldCatalogDoesNotShowThatASilentNodeIsSafeToStop`.
