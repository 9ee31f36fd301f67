# An uploaded draft failed when all its replicas were drained

**Found by** a model tester. A delta to another table came between the drains and the commit.

**Cause.** The same as in [hosted-draft-loses-its-base](hosted-draft-loses-its-base.md).

**Fix.** As there.

**Test.** `Handover.TheHoldersOfADraftsRowsGetItsBase`.
