# A key of release d8e12f5 succeeded again with other rows

**Found by** a model tester of unproven suspicions. After the upgrade, a publish with an old key and new rows of the same count printed the
old version and changed nothing.

**Cause.** That release kept no checksum with a key, and no checksum counted as an equal one.

**Fix.** The input's checksum is compared with those of the tables that the version wrote, in any retained version that still has them.
Without that proof the answer is `conflict`, and names the version.

That also refused a true repeat of a delta. A table's checksum cannot show what a delta held, since it also loses the rows that were
replaced. The rows themselves can: the leader names a retained version with the same content, and the publisher looks every upsert and
delete up in it. If all agree, and the counts do, the key's version has what the caller asks for.

**Test.** `RetryKeysTest.AKeyOfFormat1SucceedsAgainOnlyIfItsTablesProveTheRowsEqual`, and `tests/golden/test_upgrade.py` for deltas.

**Cost.** A true repeat gets `conflict` once no retained version has its rows, or, for a delta, if the publisher lacks the `read` right. No
evidence is left then. It is never applied twice. The unit test's last check, of such a repeat, is expected to fail.
