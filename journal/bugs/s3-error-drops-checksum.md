# One passing error dropped the checksums

Found by a model tester of unproven promises. A 408, or a 502 with a long page, was not retried, and the unread list was then
[ignored](input-checksum-beside.md). Both are now retried: a long error page is cut short, and its status decides.

Test: `test_checksums_beside_the_prefix_are_read_or_fail_the_publish`.
