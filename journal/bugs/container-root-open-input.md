# Root in a container could not see another user's writer

Found by a model tester that compared the code with how Linux and S3 behave. Without `CAP_LEASE` the lease fails with EACCES, which was read as
"not open". See [bug-killed-writer-memmap.md](killed-writer-memmap.md).

Test: `test_another_users_open_file`.
