# A deposed leader woke from a pause and gave its router a lease

**Found by** a model tester of [the fix for deposed leaders](deposed-leader-vouches.md). A machine with the leader, a router and a replica froze, and woke with no links to the other
servers. For 3 s its router gave clients rows that a rollback had withdrawn.

**Cause.** A leader learned that it was deposed only when a renewal timed out. The earlier fix had its successor wait that long from the election, but a pause moves the
timeout anywhere. That fix had rejected stepping down by the clock, and missed that a leader can stop giving leases without stepping down.

**Fix.** The lease in etcd counts from when the last good renewal was sent. After its end the leader gives routers no terms, and 3.5 s later it vouches for no node.

**Cost.** While renewals take over 0.8 s each, routers lose their leases now and then, and have the nodes confirm each lookup.

**Tests.** `LeaseTermsTest.ALeaderThatMayHaveBeenReplacedGivesNoLeaseThatItsSuccessorWouldNotOutwait` and `Leadership.ItsLeaseCountsFromBeforeTheLastGoodRenewal`.

**Without the fix** the second fails, whether the lease counts from the reply or is never extended. `ControllerServiceTest.ALeaderWhoseRenewalHangs…` fails without the line of `ControllerService::Tick` that hands its end to the leader.
