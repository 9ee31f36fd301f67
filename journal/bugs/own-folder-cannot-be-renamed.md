# A table's own folder could not be renamed

**Found by** a model tester. `--table ad=user save/user` said that "ad=user" is no name.

**Cause.** That path did not split the argument.

**Fix.** It does, and the source must be the folder's name.

**Test.** `test_a_tables_own_folder_can_be_renamed`.
