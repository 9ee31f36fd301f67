# A dropped model answered after the drop had returned

**Found by** a model tester of the clients: under load, 3 of 34 direct lookups just after `drop_model` got rows. It repeats when the nodes' syncs of the catalog are delayed.

**Cause.** The leader answers once the nodes know the catalog. But a node served a copy until it was deleted, which waits for the catalog to reach the disk, and then for the store's thread.

**Fix.** `ModelIndex` refuses a version that the known catalog has removed, which covers `discard` too. One that was current and has only retired is served until its copy goes, as before.

**Test.** `ModelIndexTest.ADiscardOrADropEndsReadsAtOnce`. **Cost.** One search of a small map in each call to a node, not measured.
