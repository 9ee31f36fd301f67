# An open draft's base was retired

**Found by** a model tester of the control plane. Two publishes of another table retired the version that a delta had named.

**Cause.** Only the base of a sealing draft was kept.

**Fix.** So is the version that a draft began on.

**Test.** `Retention.AnOpenDraftKeepsItsBase`.

**Cost.** The rows that only that version has stay until the draft ends.
