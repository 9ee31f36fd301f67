# A draft refused a step that had a later one beside it

**Found by** a model tester of recent fixes. Its cause, fix and test are those of [the frozen numbered table](draft-refuses-frozen-numbered-table.md).

**Left.** A delta's part is still refused there, if the folder above both steps was sealed after each.
