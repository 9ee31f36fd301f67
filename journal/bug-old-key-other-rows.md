# A key of release d8e12f5 succeeded again with other rows

**Found by** a model tester of unproven suspicions. After the upgrade, a publish with an old key and new rows of the same count printed the
old version and changed nothing.

**Cause.** That release kept no checksum with a key, and no checksum counted as an equal one.

**Fix.** The input's checksum is compared with those of the tables that the version wrote, in any retained version that still has them.
Without that proof the answer is `conflict`, and names the version.

**Test.** `RetryKeysTest.AKeyOfFormat1SucceedsAgainOnlyIfItsTablesProveTheRowsEqual`.

**Cost.** A true repeat of that release's delta gets `conflict` too, since a table's checksum does not show what a delta held. It is never
applied twice.
