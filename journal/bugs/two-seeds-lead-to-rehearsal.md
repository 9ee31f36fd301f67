# New clients followed a rehearsal that two of five seeds led to

**Found by** a model tester: 15 of 80 clients did, though both routers said otherwise. With one such seed, a direct client never connected.

**Cause.** A new client asks two seeds, and two that agreed were enough. Only routers asked the leader to end a disagreement.

**Fix.** Any reader whose first views name two clusters asks all seeds and the leader. That replaces the routers' own rule. All 80 now get the live rows.

**Tests.** `FirstViews.TwoSeedsNeedASecondOpinion…`, `DirectoryTest.AClientWhoseSeedsDisagreeGoesByTheLeader`.

**Left.** If two of the rehearsal's nodes are all that answer within 200 ms, they [look like the last survivors](../histories-that-look-alike.md#what-is-left). `test_a_new_reader_does_not_follow_a_rehearsal…` is expected to fail.
