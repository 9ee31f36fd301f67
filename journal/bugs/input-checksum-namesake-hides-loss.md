# A namesake hid the loss of a listed file

Found by a model tester of the clients and connectors. `run/SHA256SUMS` listed `best/user/ids.npy`, which was lost, and `run/best` was published with numbered rows.

A list may have been moved, so leading folders are dropped from a name until a file fits. That found `run/user/ids.npy`, which is no input, and so passed. Once a name has pointed into the input, a shorter one
now counts only if it does too.

Test: `RecordedSumsTest.ANamesakeOutsideTheInputDoesNotStandInForALostFile`.
