# A cut-off reader called a published table unknown

**Found by** a model tester, from a line in the journal. Beside a survivor that had missed the table's publish, a lookup got `unknown_table`, which callers are told not to retry.

**Cause.** A doubted word was enough to confirm the refusal, and an error has no mark.

**Fix.** In doubt it is `unavailable`, unless the lookup is a snapshot's. So a misspelt name is retried during an outage. [One gate for every call](../one-gate-for-every-call.md) has the design and its cost.

**Test.** The rows for "absent" in `tests/interfaces/test_every_call.py`.
