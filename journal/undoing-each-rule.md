# Undoing each rule for leases and histories

2027-01-09

Many tests of [leases](one-rule-for-leases.md) and [histories](histories-that-look-alike.md) were written after their fixes, and nobody had seen them fail.
`experiments/simulation-mutants/undo_rules.py` puts each rule behind a switch, builds once, and runs the scripted tests with one rule undone at a time. The last row was undone in the same way, outside that list.

Twelve rules could at first be undone with none of those tests failing. Each is marked †, and has a test now. Some had been hidden by a second guard: a refused node neither gives nor takes a lease, and the one test refused all three nodes.
The spare catalog's test had passed because of [a bug](bugs/upgrade-writes-no-spare-catalog.md) in the scrub.

| Rule | A test that fails without it |
|---|---|
| A witness abstains once it has stored other witnesses | `NodeLeaseTest.WitnessesThatHaveStoredTheirOwnReplacementVouchNoMore` |
| It abstains once it has stored a publish or removal | `NodeLeaseTest.NorDoThoseThatCrashedWithARemovalOnlyInTheirRecords` |
| But not beside a leader † | `NodeLeaseTest.BesideALeaderTheyStillVouchForANodeThatHasLostIt` |
| A refused node gives no lease † | `NodeLeaseTest.TheyGiveNoLeaseToAPeerThatTheLeaderHasNotReached` |
| Nor does it take one † | `NodeLeaseTest.OneThatIsRefusedLosesItsLeaseAtOnceAndTakesNoneFromItsPeers` |
| Only a witness's own disk counts | `NodeLeaseTest.NorDoesOneExcuseAWitnessThatHasRestartedAndMayHaveAnOldDisk` |
| Only own disks excuse a restart | `NodeLeaseTest.EmptyDisksAtTheWitnessesAddressesGiveNoLease` |
| A restarted witness counts only with all | `NodeLeaseTest.NorDoesOneExcuseAWitnessThatHasRestartedAndMayHaveAnOldDisk` |
| So does a frozen one | `NodeLeaseTest.WitnessesThatWereFrozenVouchOnlyOnceTheyHaveHeardFromAll` |
| A word is dated from its question † | `NodeLeaseTest.AWitnesssWordIsAsOldAsTheQuestion` |
| An unlisted node has no lease † | `NodeLeaseTest.ANodeThatIsNotListedHasNoLease` |
| A node is not its own seed | `NodeLeaseTest.ANodeIsNotASeedThatAgreesWithItself` |
| A leader's word needs its catalog | `NodeLeaseTest.ALeadersWordCountsOnlyWithItsCatalog` |
| A refusal ends a leader's lease † | `NodeLeaseTest.OneThatIsRefusedLosesItsLeaseAtOnceAndTakesNoneFromItsPeers` |
| Peers vouch only for what is required | `NodeLeaseTest.PeersDoNotLengthenTheLeaseOfANodeThatCannotShowWhatItKnows` |
| A command is stored at once | `NodeLeaseTest.ACommandIsStoredAtOnce` |
| A version is in the spare at once † | `NodeUpkeepTest.TheSpareCatalogHasEachVersionThatTheNodeHasShown` |
| And again after a start or a scrub | `NodeLeaseTest.ASpareCatalogThatIsMissingIsWrittenAfterAStartOrAScrub` |
| Only a leader with proof vouches | `LeaseTermsTest.ALeaderThatHasLostMostWitnessesVouchesForNoNode` |
| And only on recent reports † | `LeaseTermsTest.NorDoesOneThatWakesWithTheirHeartbeatsStillInItsHands` |
| One that has had proof lets a node get ready | `RecoveryTest.ALeaderThatHasLostItsWitnessesLetsARestartedNodeGetReadyButGivesItNoLease` |
| Only a leader with proof confirms | `LeaseTermsTest.ACommitThatIsWaitingIsNotConfirmedOnceProofIsLost` |
| It outwaits a rival's leases to nodes | `LeaseTermsTest.APublishOutwaitsALeaderThatTheWitnessesHaveOnlyJustLeft` |
| And to routers † | `LeaseTermsTest.APublishOutwaitsTheLeaseThatSuchALeaderMayHaveGivenARouter` |
| `forget` outwaits a leader's lease | `LeaseTermsTest.ANodeIsNotForgottenWhileItHasALease` |
| And the witnesses' † | `LeaseTermsTest.NorWhileTheWitnessesGiveItOne` |
| A node tries its controllers before a caller's catalog | `NodeLeaseTest.NorDoesOneThatHasJustStartedOrWhoseLeaderLacksProof` |
| And before a notice | `RecoveredCallerTest.ANodeThatHasJustStartedTriesItsOwnControllersFirst` |
| An empty node heeds no notice | `EmptyNodeTest.FollowsNoNotice` |
| A lone node takes no move from a caller | `NodeLeaseTest.NorDoesOneThatHearsNobodyIfAMemberHasMoved` |
| No node does from a notice | `NodeLeaseTest.NorDoTheyFollowItsLeader` |
| Disputed witnesses abstain | `NodeLeaseTest.WitnessesWithNoLeaderDoNotGiveWayToACopyOfADeadNodeButVouchNoMore` |
| A leader awaits a witness that is said to have moved | `SpareWithACopysCatalog.NorOneWhoseWitnessesAreLongAway` |
| A caller's disk is not in two places † | `NodeLeaseTest.NorDoesOneThatHearsTheSameDiskElsewhere` |
| Nor is a peer's | `NodeLeaseTest.AMemberThatHasGoneOverToACopyTakesNoOtherWithIt` |
| Nor one in a catalog that the leader is offered † | `CopyOfASingleDisk.DisplacesNoProvenLeaderThroughASpare` |
| Only the leader chooses among snapshots | `NodeRecordTest.ARestoredNodeTakesNoPeersLaterSnapshot` |
| A leader prefers a descendant | `Simulation.KeepsToOneHistoryBesideAnother` |
| And keeps to it | `Simulation.KeepsToOneHistoryBesideAnother` |
| It hears the nodes out | `Restore.NorDoTheyIfEtcdIsLostLater` |
| A node that has met an heir promises nothing | `Restore.NorDoTheyIfEtcdIsLostLater` |
| A cold start without etcd is a restore | `ColdStart.WithoutEtcdItCountsAsARestore` |
| So is one with etcd ahead | `ColdStart.SoItDoesIfEtcdHasASaveThatMostWitnessesLack` |
| A restore heeds the leader's clock | `Restore.NoTwoShareNumbersThoughTheNodesClocksGoBackWithTheirDisks` |
| Clocks that leap move the number | `ColdStart.MachinesThatResumeFromSnapshotsOfTheirMemoryGiveNoNumberAgain` |
| A skipped number is no ancestor's | `LeftOutSpare.StaysAnotherHistoryHoweverManyElectionsFollow` |
| A frozen witness makes a cold start | `RecoveryTest.WitnessesThatWereFrozenWithTheirLeaderAwaitTheOneThatWasNot` |
| A wiped witness is unready while a majority may return | `RecoveryTest.AWipedWitnessIsNotReadyWhileAMajorityOfTheOthersMayYetReturn` |
| An empty node heeds only a caller with a seed for a witness | `EmptyNodeTest.JoinsNoCopyThoughThatStillListsItAndASeed` |
| Nor that one if it has a repair note | `EmptyNodeTest.NorACopyThatHasYetToReplaceItsWitnesses` |
| Nor any but the restore that is awaited | `EmptyNodeTest.ButNoneThatWasLeftOutOfTheRestoreThatItsLeaderAwaits` |
| A suspended leader resigns | `Leadership.ASuspensionEndsTheTermThoughEtcdKeptTheLease` |
