# The last release's cancel never ended at a new leader

**Found by** a model tester of the fixes to the control plane. It cancelled a key that had been published more than 50 drafts before, and
was still asking after 40 s.

**Cause.** With no draft's id to name, it cancelled by key, and was answered with a [ticket](../tickets.md) that it cannot send back.

**Fix.** A published key is answered before a ticket is asked for. A key that is known only from a cancel is `not_found` to a caller that
asks for its draft, as it used to be.

**Test.** `LateRequestsTest.AForgottenDraftIsNeverToldOfAnothersVersion`.

**Cost.** None.
