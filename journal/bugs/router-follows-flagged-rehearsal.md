# A router followed a copy that was stamped as a rehearsal

**Found by** a model tester who attacked the day's fixes. The live nodes were down for 15 s, and one seed led to the copy. A router with no controllers went over for good, as did one with controllers that restarted meanwhile.

**Cause.** The new flag makes the copy an unrelated cluster, and routers follow one that was made anew by another rule, which had no guard. A new reader never asked the leader once a node had answered.

**Fix.** Both rules need a controller, a router or most nodes. A new reader that only one of its seeds answers asks the controllers too. That alone left the restarted router with no cluster, since its seeds went on disagreeing. So a leader with proof now decides between seeds.

**Test.** `DirectoryTest.TheLeaderIsAskedIfOnlyOneSeedAnswers`, `DirectoryAfterRestores.ARouterFollowsNoUnrelatedClusterOnOneSeedOfThree`.

**Cost.** Beside a last survivor and silent controllers, a connect waits a little longer. If they are silent, the copy [looks like that survivor](../histories-that-look-alike.md).
