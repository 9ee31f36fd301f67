# The tests filled the disk

**Found by** a CI run in which 30 unrelated tests failed, most with "etcd has exited". Their logs said "no space left on device".

**Cause.** Every test's cluster stayed until the end, 18 GB in all, since etcd reserves its log in advance. pytest also kept the last three runs.
Old checkouts had taken most of the rest of that disk.

**Fix.** pytest deletes a test's folder when it passes, and keeps one run's failures.
