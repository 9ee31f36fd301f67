# A draft refused a step that had a later one beside it

**Found by** a model tester of recent fixes. Its cause, fix and test are those of [the frozen numbered table](draft-refuses-frozen-numbered-table.md).
