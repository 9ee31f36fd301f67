# At its deadline, an unconfirmed cached lookup got the old version

**Found by** a model tester of the clients, who paused the servers for 50 ms after a publish. The question was still out at the deadline, and the cached rows were handed over as current.
The cause, the fix and the tests are those of [the refused question](limited-caller-stale.md).
