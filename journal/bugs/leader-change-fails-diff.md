# A new leader showed an open draft as not yet open

**Found by** a model tester of the control plane. For up to 3 s after an election, a diff or a rank that opened its part failed.

**Cause.** Only the leader's memory said that the nodes had reserved room. So did it say that a commit had been asked for, and a new leader
left a committed rebalance to time out.

**Fix.** A leader waits for reservations only for drafts that it began itself. A node's refusal still aborts any. The request to commit is
in the catalog. Saving "open" too would have cost every publish one more catalog on every node.

**Test.** `LateRequestsTest.AnOpenDraftIsStillOpenAtANewLeaderThatAwaitsANode`, `ACommittedRebalanceRunsToItsEndUnderANewLeader`.

**Cost.** If the leader changes just as a draft begins, rows may be sent before a lack of memory is known.
