# A folder cannot be sealed again after a table is removed on purpose (open)

**Found by** a model tester of recent fixes.

**How it showed.** One of two tables was removed from a sealed folder, and the next seal was refused. Release `cb1553f8` seals and publishes it. `seal --as-is` gets past it.

**Cause.** `CheckHasLostNothing` refuses any folder that has only lost files, since an accident leaves the same one.

**Test.** `test_a_folder_may_be_sealed_again_without_a_table` is expected to fail.
