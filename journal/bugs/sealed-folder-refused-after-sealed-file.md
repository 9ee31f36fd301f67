# A table's sealed folder was refused after a publish of its lone file

**Found by** a model tester of recent fixes. The folder was said to lack a seal of the whole save, though it had the same seal as before.

**Cause.** Any seal above PATH was recorded as the save's, and a table's own is above its lone file.

**Fix.** A lone file cannot tell the two apart, so it neither sets that record nor is held to it. It must still be sealed or listed if it was.

**Test.** `test_a_tables_sealed_folder_may_follow_its_lone_file`.
