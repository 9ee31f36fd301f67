# A node with a hung disk and no leader vouched for a replaced version

**Found by** a model tester. 2.2 s after a rollback had returned, 6 to 12 of 80 direct clients read the withdrawn rows.

**Cause.** A node shows a version only after it has tried to store it. If that hangs, the leader names the version as overdue. This node had lost the
leader, but had the catalog from its peers, so it did not count as cut off either.

**Fix.** It says that it is cut off until it tells readers of every version that it knew while it had no leader. Showing the version after a timeout was
rejected: the node cannot know that enough others have stored it.

**Test.** `NodeDiskTest.ANodeWithNoLeaderSaysThatItIsCutOffUntilItsHungDiskLetsItShowANewVersion`.

**A sibling.** The leader timed only the newest version, so with publishes under 3 s apart none became overdue before it was confirmed. It now times
each: `Publication.LaterVersionsDoNotKeepAnEarlierOneFromBecomingOverdue`.

**Cost.** A sound node with no leader also says so, for the time of one write for each version.
