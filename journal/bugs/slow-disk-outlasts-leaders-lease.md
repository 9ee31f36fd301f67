# A node with a slow disk outlasted its leader's lease

**Found by** a model tester who attacked the day's fixes. A replica heard of a rollback, could not store it, and lost the leader but not its peers. It served the old version unmarked for 240 ms after the command had returned. [The rule for leases](../one-rule-for-leases.md) caused this, and no release had it.

**Cause.** Peers vouch for what a node knows, and this one showed less. It declared their longer lease, and noticed the end of the leader's only at its next tick. We had lengthened that lease by the tick's 500 ms, believing that nothing depended on the tick any more.

**Fix.** While a node requires less than it knows, it declares only the leader's lease. That also closes the older gap of a stalled agent.

**Test.** `NodeLeaseTest.PeersDoNotLengthenTheLeaseOfANodeThatCannotShowWhatItKnows`. Over a thousand simulated runs had missed it.
