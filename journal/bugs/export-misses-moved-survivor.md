# An export could not save a last replica that had a new address

**Found by** a model tester of the operator's tools. With no controller, `lookup` read the survivor through its seed. `export` called the old address for 30 s, and `status` called the shard unavailable.

**Cause.** As with [the foreign seed](export-binds-to-first-seed.md), [the readers' fix](moved-survivor.md) had not reached the commands' probe.

**Fix.** The probe uses the same `MovedSeeds`. It tries the listed address of each seed's node along with its second opinions.

**Test.** `NodeProbe.GivesANodeItsSeedsAddressOnlyIfTheViewsDoesNotLeadToIt`.
