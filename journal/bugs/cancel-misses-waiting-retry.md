# A confirmed cancel missed a waiting retry

**Found by** a model tester of the control plane. A retry waited for its turn. `draft cancel` succeeded, and the retry was then published.

**Cause.** A waiting request left no record, and the cancel was answered with the first try's outcome.

**Fix.** A waiting request carries the [ticket](../tickets.md) of its first answer. A cancel saves its own ticket with the key, and stops every
request with an earlier one. Each model has its own list of cancels; they used to be looked up in the last 50 outcomes of the whole cluster.

**Test.** `LateRequestsTest.ACancelEndsAWaitingAttemptForGoodWithOrWithoutAnEarlierTry`, `ACancelEndsAnAttemptThatBeginsWhileItIsOnItsWay`,
`ALateCopyOfACancelSparesTheNextAttempt`.

**Cost.** A record in the catalog for each of a model's last 200 cancels. A waiting caller that is paused for all of those escapes the first.
