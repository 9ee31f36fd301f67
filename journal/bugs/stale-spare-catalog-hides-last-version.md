# A last replica with a damaged catalog did not serve its newest version

**Found by** a model tester, who stopped the cluster as soon as a publish had returned.

**Cause.** The spare catalog was written 3 s after the catalog.

**Fix.** The write that stores a new version also writes the spare, before the node reports or shows it. Writing it just after the report would have left a window.

**Cost.** One more write of the whole catalog, with its sync, on each node for each publish.

**Test.** `NodeUpkeepTest.TheSpareCatalogHasEachVersionThatTheNodeHasShown`.
