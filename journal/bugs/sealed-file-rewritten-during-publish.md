# A sealed file that was copied again during its publish was served as zeros

**Found by** a model tester of recent fixes. A sync job ran twice. It sized the file, filled it and restored its time, and the publisher read it in between.

**Cause.** [An attempt to excuse a new mode](input-hard-link-fails-publish.md) brought it. A new change time was forgiven if the file still had its checksum. We had thought that the time of the last write would show such a copy.

**Fix.** That was undone, since the old bug is only a refusal.

**Test.** `test_a_sealed_file_that_is_copied_again_fails_the_upload`.
