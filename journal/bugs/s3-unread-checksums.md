# A refused list of checksums was ignored

Found by a model tester that compared the code with how Linux and S3 behave. After a 403 for the `SHA256SUMS` beside PATH, a damaged
object was published with no notice. It now fails the publish: see [bug-input-checksum-beside.md](input-checksum-beside.md).

Test: `test_checksums_beside_the_prefix_are_read_or_fail_the_publish`.
