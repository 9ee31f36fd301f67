# A whole export with folders such as `rank8_gpu0` was refused

**Found by** a model tester of [an earlier fix](parquet-lost-folder-with-suffix.md), which caused it. So were hours, as in `06-00`.

**Cause.** Names that agreed after the number made a series, so ranks 0 and 8 seemed to have lost those between.

**Fix.** Only a name's last number counts. A lost `tp1_pp0` thus goes unnoticed again. `test_a_lost_ranks_folder_is_missed` shows it.

**Test.** `test_folders_with_a_second_number_are_no_series`.
