# One slow etcd member left no leader

**Found by** a model tester of partitions. With the packets of etcd's own leader 300 ms late, no election ever ended.

**Cause.** Each call began with a timeout of 400 ms, and a miss cost a new connection. Nothing renewed the 2 s lease until the election's four calls had ended.

**Fix.** A call's first try is twice as long as recent answers took, up to 1.5 s ([since raised](later-etcd-member-stops-publishing.md)). Renewals begin as soon as the lease is granted.

**Test.** `Leadership.RenewsItsLeaseWhileTheElectionLasts`. The timeout was checked only against a real etcd behind a delay.
Seen to fail in a build with the fixes taken out.

**Cost.** Just after slow answers, a paused member takes longer to leave, which can cost an election.
