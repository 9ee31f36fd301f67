# A replica that was cut from its own shard's peers failed every rebalance

**Found by** a model tester. A shard's first replica reached the leader and the other shard, but not its two peers. Publishes succeeded, and
each rebalance ended with "shard 0 has 1 durable replicas".

**Cause.** The leader picks the first holder as the sender, and a sender failed only if no holder of a shard took rows. It always reaches
itself, so it finished the part on one node, from which the others could not fetch.

**Fix.** A sender also fails when it is left with one holder of a shard, and its third failure passes the part on. It withdraws the report
4 s later, and settles for one holder if the part is still its own or [comes back](rebalance-passed-to-worse-sender.md).

**Rejected.** Always to demand two holders. That would end rebalances that succeed because the second replica fetches from the first.

**Tests.** `SenderTest.OneThatReachesOnlyItselfAsksToBeReplacedAndGoesOnIfItIsNot`, and `SenderTest.OneSilentHolderIsNoFailure` for what must
not change.

**Cost.** While a sender reaches only one holder of a shard, its part starts again, up to three times for each sender. The rows of a
replaced sender take room until the draft ends. A rebalance that no node can send takes one more try to fail.
