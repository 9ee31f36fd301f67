# One reader and its unfinished handshakes took all of a router's descriptors

**Found by** a model tester. With 1,024 files, the router accepted nobody and `/ready` was silent.

**Cause.** Open connections had three quarters of the files, and each port's handshakes another quarter, in accounts that knew nothing of each other.

**Fix.** `ConnectionQuota` now counts handshakes too, for all ports, and `Lobby` is gone. Handshakes get what open connections leave of seven eighths.

**Not chosen.** A fixed sixteenth for each port would close sound handshakes in any burst, with files to spare. A lobby that shrinks at its next arrival leaves a hole: fill one port's lobby first, and the quota through the other.

**Test.** `ConnectionQuotaTest.HandshakesAndOpenConnectionsLeaveAnEighthWhicheverCameFirst`. It uses the new call, so only the tester's script was seen to fail on the old code.
