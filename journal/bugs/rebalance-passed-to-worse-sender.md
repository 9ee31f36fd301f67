# A rebalance's part went to a worse sender and never came back

**Found by** a model tester, as a regression of [the fix for a half-cut sender](rebalance-keeps-half-cut-sender.md). Between two shards only
the first replicas reached each other. Each rebalance failed after 61 s with "no node can send shard 1", although the first replica could.

**Cause.** A sender that reaches only one holder reports a failure. It withdrew the report only if the part was still its own, so only the last
sender could settle for one holder, and here the last reached none.

**Fix.** A sender withdraws its first report after 4 s, whoever has the part. Its next report stays, so a rebalance that no node can send still
ends. The leader takes the holders in turn. If it took the first that can send, the part would return before a sound third holder was tried.

**Tests.** `SenderTest.OneThatWasReplacedOffersToSendAgain` and `Rebalance.TriesEveryHolderBeforeItReturnsToOneThatFailed`.

**Cost.** The part goes round all the holders first, so the tester's rebalance takes 47 s, where it took 4 s before either fix. One that no node
can send ends after 66 s. The model's publishes wait meanwhile.
