# A successful `recover` printed every witness as awaited

**Found by** a model tester. It showed each time that `--accept-loss` came with `--next-version`.

**Cause.** Once a restore is saved, the leader takes a new ballot. The command asked for the status before the witnesses had answered that.

**Fix.** After a decision, it asks again while a node that is up is awaited.

**Cost.** Up to 15 s, if such a node cannot answer, as with a bad disk.

**Test.** `tests/scenarios/test_recover_report.py`.
