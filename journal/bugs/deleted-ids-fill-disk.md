# Deletes never left the disk

**Found by** a model tester of the store. Under a churn of IDs the files rested at 3 times the rows. They now rest at 1.1.

**Cause.** A delete counted as live in every layer but the first.

**Fix.** It is live only while an older layer has a row of its ID.

**Test.** `Footprint.DeletesThatHideNothingLeaveTheDiskAlsoBehindAPinnedVersion`.

**Cost.** A survey reads the IDs of a chain with deletes twice.

**On the way.** Behind a pinned version the sweep started too late, since its estimate counted shared rows twice. The slots in use now bound that estimate.
