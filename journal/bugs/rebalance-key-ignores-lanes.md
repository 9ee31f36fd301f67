# A rebalance to other lanes passed for a retry

**Found by** a model tester, by reading. With a used key and another `--lanes`, `rebalance` gave the first try's version, and changed nothing.

**Cause.** The request's fingerprint left out the lanes.

**Fix.** A rebalance's has them. Keys that earlier releases stored still match any lanes. A publish's lanes stay out, since it is known by its rows.

**Cost.** A controller of an earlier release refuses, with `conflict`, the retry of a rebalance that this release began.

**Tests.** `RetryKeysTest.ARebalanceToOtherLanesIsAnotherRequest`. `ARebalancesKeyThatWasStoredWithoutLanesStillMatches` guards old keys, and passes without the fix.
