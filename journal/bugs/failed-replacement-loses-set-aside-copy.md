# A replacement that failed at its last step cost the copy that was set aside

**Found by** a model tester of disks, as a lead, and shown when [the leads were audited](../leads-audited.md). A node could not read a segment, fetched the copy again, and then its syncs began to fail.
After a restart it had neither the old segment nor the new. With the peers' disks lost too, so was the version.

**Cause.** The list of copies had been renamed when the folder's sync failed. The seal failed, so its segment was removed, though the list named it. The next start removed the old one, which the list no longer named.

**Fix.** Both stay until a list has been written, as after a compaction.

**Wrong guess.** That keeping the segment of every failed try would do. Those would pile up, and on a full disk take the room that the list needs. So the next try first settles the last one,
and a try that fails before the rename keeps nothing. The first fix took `ENOSPC` for the sign of that, but a folder's sync can fail with it too. Now the step that failed decides.

**Cost.** One more segment on a failing disk.

**Tests.** `DamageTest.ACopyThatIsSetAsideOutlastsAReplacementThatFailsAtAnyStep` and `AndOneThatFindsTheDiskFullAtAnyStep`, which fail without the fix, and the next for the bound.
