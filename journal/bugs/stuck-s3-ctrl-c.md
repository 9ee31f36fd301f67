# Ctrl-C did nothing while S3 was silent

Found by a model tester of the input formats. The signal was only looked at after a read, which could take 13 attempts of 20 s, and the draft stayed open.
The client now asks before each attempt, and libcurl asks about once a second during one.

Test: `test_ctrl_c_ends_a_publish_from_a_silent_store`.
