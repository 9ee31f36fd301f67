# A map on overlayfs went unseen

Found by a model tester that compared the code with how Linux and S3 behave. Once its descriptor is closed, a map holds only the file underneath,
so the lease was granted and half-filled rows were served. See [bug-killed-writer-memmap.md](killed-writer-memmap.md).

Test: `test_a_mapped_file_in_a_containers_own_file_system`.
