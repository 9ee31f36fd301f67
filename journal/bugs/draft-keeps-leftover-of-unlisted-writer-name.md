# A leftover `trainer1` passed in a draft

**Found by** a model tester of recent fixes.

**Cause.** [Sparing numbered tables](draft-refuses-frozen-numbered-table.md) brought it. Only a list of words named writers.

**Fix.** So does the last step of the part's own path.

**Later.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters.

**Test.** The drafts with an idle rank in `test_saves.py`.
