# With etcd lost, a straggler replaced a confirmed later attempt

**Found by** a model tester of the fixes to the control plane. The later attempt finished first, etcd was erased, and the straggler's rows
were published.

**Cause.** [The earlier fix](restored-etcd-revives-replaced-part.md) stamped only a finish that replaced another. This one had replaced
none yet.

**Fix.** A writer tells the leader which part it opens. A finish is stamped if its part was opened twice, or if the leader took the draft
over and cannot know. Refusing old attempts after a loss would have missed a backup with the newest stamp.

**Test.** `LateRequestsTest.AStragglerDoesNotWinBecauseEtcdWasLostOrRestored`.

**Cost.** One more call for each publish. After a change of leader, an open draft's finishes go to the witnesses and the nodes.
