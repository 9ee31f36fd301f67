# A deposed leader woke, and two nodes beside it stopped saying that they were cut off

**Found by** a model tester of [the fix for a woken leader](woken-leader-leases-router.md). Up to 6 of 12 direct clients got rows that a rollback had withdrawn.

**Cause.** That fix only stopped the leader from vouching. It still answered, and a node that any leader answers takes a single peer's word.

**Fix.** From 3.5 s after its lease may have ended, a leader refuses every heartbeat as a standby does, held ones too. That also sends the nodes to look for its successor.

**Cost.** A leader whose renewal hangs for that long, and then succeeds, has to hear from its nodes again.

**Tests.** `LeaseTermsTest.ALeaderThatMayHaveBeenReplacedGivesNoLeaseThatItsSuccessorWouldNotOutwait` and `ControllerServiceTest.ALeaderWhoseRenewalHangsStopsVouchingUntilOneSucceeds`.
