# A draft's delta took a rank's leftover table

**Found by** a model tester of recent fixes. Each rank had tables of its own, and one wrote nothing. Its old delta undid a rebuild.

**Cause.** [The rule on saves](../exact-seals.md#what-a-reused-folder-kept) brought it. A part was compared only with files of like names.

**Fix.** A delta's part must be as new as all data in its seal, since nothing says which of that the other parts send.

**Later.** [The controller compares the parts that are sent](../exact-seals.md#evidence-in-place-of-names), and no name matters.

**Test.** The drafts with an idle rank in `test_saves.py`.
