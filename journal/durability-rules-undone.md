# Each rule of durability, undone in turn

2027-01-09. Code: `src/control/durability.cc`, `headway.cc`, `holders.cc`, `membership.cc`, `replenisher.cc`.

Several of these rules' tests had never been seen to fail. So a model forced each rule's condition to a constant, one at a time, and ran the leader's tests of
publishing, seating, parking and retention. 36 of 50 were caught. The 14 marked † were not, and got a new or sharper test, which catches them. The simulation was not run against these.
The four rules on holders that stay for a successor have since become [one](bugs/roll-through-hosts-loses-shard.md).

| Rule | The first test that fails without it |
|---|---|
| Wait for a third copy that advances | `Durability.ASecondSealAwaitsAThirdCopyUnlessTheFirstDidSoInVain` |
| Wait beyond 30 s | `Durability.APublishWaitsForAThirdCopyAsLongAsThatAdvances` |
| A promotion waits 30 s at most † | `Durability.APromotionWaitsForARepairForHalfAMinute` |
| A rollback awaits no repair of a third copy | `Durability.AReplicaCountsWhileTheLeaderMovesItsSeatToAnotherZone` |
| A candidate with its number awaits no repair † | `Durability.ACandidateThatHasItsNumberAwaitsNoRepair` |
| Wait for a replica that was outrun | `Durability.BesideThreeCopiesDeltasWaitOnlyForARepairThatTheyHaveOutrun` |
| Wait for a replica that lags | `Membership.ADrainedNodeKeepsItsCopiesUntilTheSpareHasThem` |
| Wait for a stand-in that is parking † | `Durability.ARollbackWaitsForAStandInThatIsNotInALongRepair` |
| A stalled holder is not awaited | `Durability.AReplicaThatStallsHoldsUpOnlyOneDelta` |
| A stand-in that refuses is unlisted | `Durability.AStandInThatRefusesIsNoHolderOfTheVersion` |
| So is one that stalls | `Durability.AStandInThatStallsGivesWayToAnother` |
| One that counts no progress stays | `Durability.AStandInThatCountsNoProgressIsLeftToFinishAndNoOtherIsAsked` |
| Three stalls end the search † | `Durability.ThreeStandInsThatStallEndTheSearch` |
| No stand-in beside a long repair | `Durability.DeltasStayWithTheNodeThatIsMakingTheThirdCopyAndThenWaitNoMore` |
| A small model parks its copy beside a large one's repair | `Durability.ASmallModelParksItsCopyRatherThanWaitForALargeOnesRepair` |
| A new holder of the base is preferred † | `Handover.ANodeThatHasGotTheBaseSinceTheDraftBeganParksItsThirdCopy` |
| Settle for two only on a fresh search | `Durability.AStandInThatStallsGivesWayToAnother` |
| One machine counts once | `Durability.TwoOutgoingReplicasOnOneMachineCountOnce` |
| Only a holder of the base counts beside the replicas | `HostsTest.OneCopyIsNotDurable` |
| It does count | `Durability.UndrainedReplicasCountAndKeepTheVersionUntilEverySuccessorHasIt` |
| It needs two live replicas † | `Durability.WithOneLiveReplicaOnlyDrainingNodesMakeTheSecondCopy` |
| A draining one does not † | `Durability.WithOneLiveReplicaOnlyDrainingNodesMakeTheSecondCopy` |
| Wait while the holders of a draft's rows fetch its base † | `Handover.ADraftWaitsWhileTheHoldersOfItsRowsFetchItsBase` |
| Wait for the second copy's repair | `SecondCopy.ADeltaOrARollbackWaitsForARepairThatAdvances` |
| Only while a live node has the base | `SecondCopy.ItFailsIfTheLastSourceLosesTheBase` |
| Give way only to a draft that needs no base | `SecondCopy.ADeltaOrARollbackWaitsForARepairThatAdvances` |
| A doomed draft ends | `Durability.ADeltaThatARollbackHasDoomedWaitsNoLonger` |
| Holders' digests must agree | `Publication.ReplicasThatBuildDifferentRowsAbortTheDraft` |
| Restarts are a stall | `Durability.ARepairThatKeepsKillingItsNodeHasStalled` |
| Progress resets the stall | `Durability.ASecondSealAwaitsAThirdCopyUnlessTheFirstDidSoInVain` |
| No stall without a source † | `Durability.ALongSealOnEveryReplicaIsNoStall` |
| Versions inherit holders | `Durability.DeltasStayWithTheNodeThatIsMakingTheThirdCopyAndThenWaitNoMore` |
| Also those that have yet to report | `Handover.ADrainingNodeThatHasYetToReportAVersionHoldsTheNextToo` |
| A draft's holders join its base's | `Handover.TheHoldersOfADraftsRowsGetItsBase` |
| The publisher is warned | `Durability.APublisherHearsOfTwoCopiesAndTheThirdIsMadeOnceANodeCanTakeIt` |
| A missing copy is parked later | `Durability.APublisherHearsOfTwoCopiesAndTheThirdIsMadeOnceANodeCanTakeIt` |
| A lost disk is no copy | `FailedDisks.WithNoSpareTheCopyIsParkedOnceAndInherited` |
| Nor when holders are inherited † | `FailedDisks.WithNoSpareTheCopyIsParkedOnceAndInherited` |
| It loses its seat | `FailedDisks.TwoOfAShardLoseTheirSeats` |
| Its copies are made without proof too † | `FailedDisks.ALeaderWithoutProofHasTheirCopiesMadeToo` |
| Nothing is released on a failing disk's word | `FailedDisks.NoOtherCopyIsReleasedOnTheWordOfOne` |
| Holders stay while a successor fills | `Handover.AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills` |
| Emptied, draining ones too | `Handover.AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills` |
| A source that is briefly silent counts † | `Handover.AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills` |
| So does such a successor † | `Handover.AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills` |
| A release needs reports of the newest catalog † | `Handover.NoCopyIsReleasedOnAReportThatFollowsAnOlderCatalog` |
| A draft keeps its holders | `Handover.TheHoldersOfADraftsRowsGetItsBase` |
| A dead node stays released | `Handover.ADeadNodeThatWasReleasedDoesNotBecomeAHolderAgain` |
| The last whole version is not retired | `LostNewShard.TheLastWholeVersionStaysUntilALaterOneIsWhole` |
| Give way to a rebuild | `SecondCopy.ItGivesWayToARebuildOfEveryTable` |
