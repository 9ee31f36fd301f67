# Routers stayed ahead of a restore

**Found by** a model tester of the operator's tools. Routers that outlived a restore went on giving the lost version's view, so new clients failed.

**Cause.** Views are ordered by the highest number published before their epoch, so a higher epoch did not reach them.

**Fix.** A restore or an accepted loss marks every number below the next as published and gone. Open drafts are aborted; at first they were left, and one could publish below the number given.

That did not hold for [a second recovery](restore-again-leaves-routers-behind.md).

**Test.** `Recovery.AfterARestoreTheViewOutranksThoseOfTheLostHistory`, `ADraftThatHasALowerNumberIsNotPublishedAfterTheNextVersionIsSet`.
Seen to fail in a build with the fixes taken out.

**Cost.** A skipped number is called retired, though it may never have existed. The first version afterwards does not wait for large caches.
