# The admin right alone changed versions

**Found by** a model tester of the guards. It discarded a held version, cancelled a draft, and began a rebalance that it could not commit.

**Cause.** A route takes any one of its rights, and those routes listed `admin`.

**Fix.** They need `publish`, and a rebalance needs both, as the manual says.

**Test.** `RightsTest.TheAdminRightAloneChangesNoVersionOrDraft`.
Seen to fail in a build with the fixes taken out.

**Cost.** None.
