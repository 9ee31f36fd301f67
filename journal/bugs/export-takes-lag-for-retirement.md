# An export called the current version retired on a lagging seed's word

**Found by** a model tester of [the fix for a survivor's restart](export-ends-when-survivor-restarts.md). While the survivor was away, a seed that had missed the version answered, and the export ended.

**Cause.** A view without the version was taken as final, even if it was older than the first.

**Fix.** The probe gives no view from before one that it has given. That is `unavailable`, which the export outwaits.

**Test.** `NodeProbe.AViewFromBeforeOneThatItHasGivenIsNoAnswer`.
