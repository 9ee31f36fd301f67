# A hard link during the upload fails the publish

Found by a model tester of the rules on input. `cp -al` or `chmod` during an upload fails it, with a message that blamed a writer. Nothing wrong is served.
Both set the inode's change time, which is the only trace of [a write that restores the file's time](bug-input-overwritten-same-mtime.md).

Excusing a new change time whenever the links or the mode changed too would excuse such a write beside them, so **this is open**. The message and the manual now name the cause.

Tests: `test_the_failure_from_a_new_hard_link_names_it`, and `test_a_new_hard_link_does_not_fail_the_upload`, which is expected to fail.
