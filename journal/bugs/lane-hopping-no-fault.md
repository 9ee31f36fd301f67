# A discarded snapshot set a client hopping between lanes

**Found by** a model tester of values and versions. The nodes refused one call for a version that had just been discarded, and the client could not read the current one again.
The cause, the fix and the tests are in [lane hopping](lane-hopping.md).
