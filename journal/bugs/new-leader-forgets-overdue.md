# A node that returned to a new leader served a withdrawn version

**Found by** a model tester, from another's lead. The node had been cut off during a rollback, and its disk was slow. Quiet clients read the old version for about a second.

**Cause.** A leader names a version as overdue once it has confirmed it, or after 3 s. A new leader has confirmed nothing, so the node took the version for fresh news, and vouched for the old one while it wrote the catalog.

**Fix.** What a node knows when a leader first vouches again gets no grace, and the node says that it is cut off until it shows that.
Having a new leader name all that it finds as overdue was rejected: it must first wait for the nodes' records, which leaves the gap.

**Cost.** Such a node is not ready for one write. A version that is still being warmed through an election has no grace either.

**Test.** `NodeDiskTest.SoDoesOneThatLearnsOfItFromTheLeaderThatEndsItsAbsence`.
