# A rollout onto small machines erased a shard

**Found by** a model tester. Each emptied node had too little memory, lost its seat to a spare, and was ready after 0.6 s. All three were erased before a spare had the rows.

**Cause.** Readiness excused a copy that found no room on a node without a seat, so that a stand-in which had refused would not be unready for ever.

**Fix.** The only excuse left is that no peer has the copy. The leader unlists a stand-in that refuses. **Cost.** Such a rollout stalls at its first node until a spare is full.

**Wrong guess.** That those two changes were enough. Together they lost the shard just as before: the leader took the unseated node for a stand-in, and released it 0.2 s after its start.
So a holder without a seat now stays listed while a live replica lacks a version that is short of copies. [A wider rule](roll-through-hosts-loses-shard.md) has replaced that.

**Tests.** `Seating.AReplicaThatReturnsTooSmallStaysAHolderUntilItsSuccessorIsFull` and `NodeReadyTest.AnEmptiedNodeWithNoRoomForItsCopyIsUnreadyThoughItHasLostItsSeat`. The simulation's handovers now end by wiping every node in turn, under publishes, waiting only for readiness.
