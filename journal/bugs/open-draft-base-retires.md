# An open draft's base was retired

**Found by** a model tester of the control plane. Two publishes of another table retired the version that a delta had named.

**Cause.** Only the base of a sealing draft was kept.

**Fix.** So is the version that a draft began on, if it patches a table or names a base. At first every draft kept it, which made an idle
rebuild hold a further copy of the rows on each node.

**Test.** `Retention.AnOpenDraftKeepsItsBase`.

**Cost.** The rows that only that version has stay until the draft ends.
