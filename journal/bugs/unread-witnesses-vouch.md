# Witnesses that could not read their disks made a stale node ready

**Found by** a model tester of the store's fixes. With no controller, a node that had missed a version was ready once the other two restarted with read errors.

**Cause.** The [new rule](stale-nodes-ready.md) took any answer of a witness's node to mean that it knows no better.

**Fix.** A node says whether it has yet to read its records, and such an answer does not count.

**Test.** `NodeDiskTest.WitnessesThatCannotReadTheirDisksMakeNoNodeReady`.

**Cost.** One appended field in the message that compares catalogs.
