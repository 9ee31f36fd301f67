# A node that lost the leader before its peers went on vouching

**Found by** a model tester of the core. [One account](cut-off-together.md) has the cause, the fix and the test.
