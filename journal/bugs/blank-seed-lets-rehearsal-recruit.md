# One empty seed let a rehearsal recruit an emptied node

**Found by** a model tester of [the fix for silent seeds](emptied-node-joins-rehearsal-by-gossip.md). Two live nodes with new disks started first. One was a seed, whose answer counted as agreeing with any caller.

[One account](emptied-node-joins-rehearsal.md) has the cause and the fix.

**Test.** `EmptyNodeTest.JoinsNoCopyThoughThatStillListsItAndASeed`, with empty seeds.
