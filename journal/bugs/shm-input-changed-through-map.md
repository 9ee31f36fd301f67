# A change on tmpfs went unseen

Found by a model tester that compared the code with how Linux and S3 behave. A write through a map does not move the time of a file in `/dev/shm`, so
a version had rows of two steps. See [bug-killed-writer-memmap.md](killed-writer-memmap.md).

Test: `test_a_file_in_memory_that_changes_through_a_map`.
