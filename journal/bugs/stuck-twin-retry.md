# A publish failed while its one whole replica was sealing

**Found by** the older check of this name, when it ran beside CI at a load above 100. Two programs published 6 million rows with one key, and both got "shard 0 has 0 durable replicas".

**Cause.** The twin only doubled the load. A writer leaves behind a replica that lags for 10 s or falls silent, and may so end with one. The other two then fetch the sealed copy, and until there is one they report that they lack it.
The leader took those reports for proof that nobody was making a second copy, and gave up after 10 s, in the middle of the seal.
A lone publish fails the same way if two replicas are paused for 9 s of its upload, and the third's syncs take 7 s.

**Fix.** While no holder has the candidate and one is sealing it, those that lack it count as on their way.

**Cost.** A delta whose second replica will not get the rows fails 10 s after the first has sealed, and not 10 s after it began to.

**Wrong guess.** That the twin's 0.2 s hide a race with nodes that have yet to hear of the commit.

**What is left.** If no replica takes any rows for 30 s, the upload fails, as documented. Seven such clusters on one core did that.

**Test.** `SecondCopy.ReplicasThatMissedTheRowsAwaitTheSealOfTheOneThatHasThem`. It replaces an expected failure that needed an overloaded machine.
