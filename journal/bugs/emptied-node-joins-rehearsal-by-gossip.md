# A rehearsal's nodes recruited an emptied node whose seeds were down

**Found by** a model tester, after the way in through the leader's notice had been closed. The node was bound to the rehearsal for good, and was ready.

[One account](emptied-node-joins-rehearsal.md) has the cause and the fix.

**Test.** `EmptyNodeTest.JoinsNoCopyThoughThatStillListsItAndASeed`, with silent seeds.
