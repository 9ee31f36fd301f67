# A draft's delta took a rank's leftover table

**Found by** a model tester of recent fixes. Each rank had tables of its own, and one wrote nothing. Its old delta undid a rebuild.

**Cause.** [The rule on saves](../exact-seals.md#what-a-reused-folder-kept) brought it. A part was compared only with files of like names.

**Fix.** A delta's part must be as new as all data in its seal, since nothing says which of that the other parts send.

**Test.** `SealTest.ADeltasPartMustBeOfTheLastSave`.

**Cost.** Such a part needs `--as-is` if dense weights were rewritten and sealed later.
