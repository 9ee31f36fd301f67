# Repeated IDs hid lost parts

**Found by** a model tester. Each rank also saved the same hot rows. Six parts of eight still had more rows than the served table, and were published.

**Cause.** Rows in files were compared with the served table's different IDs.

**Fix.** The draft remembers the count that it must reach, and the commit checks that.

**Test.** `InputRecordsTest.IdsThatPartsRepeatDoNotMakeUpForLostFiles`.

A dry run cannot see it.
