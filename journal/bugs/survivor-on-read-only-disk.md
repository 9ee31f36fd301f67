# A last replica did not start on a read-only disk

**Found by** a model tester of the store. It exited with "cannot sync".

**Cause.** A failed sync of the folder was fatal.

**Fix.** The catalog is loaded, but does not count as stored.

**Test.** `NodeDiskTest.TheLastReplicaStartsOnADiskThatCannotSync`.

**Cost.** None.
