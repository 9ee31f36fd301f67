# A file was overwritten unseen

Found by a model tester of the clients and connectors. `cp -a` of an export with fixed times kept the inode, the size and the time, so a publish mixed two days' rows.
A file's stamp now has its ctime, which no copy can set. A `chmod` or a new hard link [moves it too](input-hard-link-fails-publish.md).

Test: `test_a_file_that_is_overwritten_and_keeps_its_time`.
