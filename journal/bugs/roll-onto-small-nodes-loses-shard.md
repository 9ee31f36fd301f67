# A rollout onto small machines erased a shard

**Found by** a model tester. Each emptied node had too little memory, lost its seat to a spare, and was ready after 0.6 s. All three were erased before a spare had the rows.

**Cause.** Readiness excused a copy that found no room on a node without a seat, so that a stand-in which had refused would not be unready for ever.

**Fix.** The only excuse left is that no peer has the copy. The leader unlists a stand-in that refuses. **Cost.** Such a rollout stalls at its first node until a spare is full.

**Tests.** `NodeReadyTest.AnEmptiedNodeWithNoRoomForItsCopyIsUnreadyThoughItHasLostItsSeat`. The simulation's handovers now end by wiping every node in turn, under publishes, waiting only for readiness.
