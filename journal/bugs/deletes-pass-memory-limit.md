# A long list of deletes passed the memory limit

**Found by** a model tester. A delta that deleted 30 million IDs took every replica to 461 MiB under a limit of 200.

**Cause.** A draft reserved memory only for upserts, and its seal took 15 bytes for every record.

**Fix.** The seal and the load take the IDs [a share at a time](compaction-outgrows-container.md), and a draft reserves the 2 bytes for each delete that remain. The peak is now 88 MiB.
Charging all 15 would have refused lists that are harmless, and a restart, which may refuse nothing, would still have needed that for all its layers at once.

**Cost.** Such a list is read up to 16 times. **Test.** `Footprint.ALongListOfDeletesTakesLittleMemoryAndIsChargedForIt`.
