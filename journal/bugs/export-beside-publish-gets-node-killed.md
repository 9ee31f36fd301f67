# An export and a publish that began together got a node killed

**Found by** a model tester. [The fix for repairs' senders](repair-gets-its-sender-killed.md) checked for room, and counted the IDs only after it had listed them. A publish reserved the same room meanwhile.

[One account](stopped-export-keeps-replica-behind.md) has the fix, its cost and the tests.
