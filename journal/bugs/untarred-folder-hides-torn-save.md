# A torn save passed in a folder that had come back from tar

**Found by** a model tester of recent fixes. Rows were served under each other's IDs.

**Cause.** `tar` cuts times to the second, and any other time counted as a write.

**Fix.** Only a later time does, [within limits](archived-times-pass-for-writes.md).

**Test.** `old_rows_from_an_archive_that_cut_their_time` and `a_sent_delta_that_came_back_from_tar` in `test_saves.py`.
