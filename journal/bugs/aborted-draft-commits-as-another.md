# An aborted draft was told of another's version

**Found by** a model tester of the fixes to the control plane. Once 50 more drafts had ended, committing a draft that had failed returned
the version that a rerun had made with its key.

**Cause.** A forgotten draft was answered by its key, unless it had been cancelled.

**Fix.** The version's identity says which draft made it. If that version has retired too, the answer is `unknown_outcome`, and names it.
Keeping the draft with every key would make the catalog grow faster than its test allows.

**Test.** `LateRequestsTest.AForgottenDraftIsNeverToldOfAnothersVersion`.

**Cost.** A draft that did publish gets `unknown_outcome` if it asks that late. Beginning again with its key gives the number.
