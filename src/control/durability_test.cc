#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::Contains;
using ::testing::Not;

// One shard, with versions 1 and 2.
struct Cluster : TestCluster {
  Cluster() : TestCluster(1) {
    EXPECT_THAT(Publish(Replace("one", {"a", "b"})), IsVersion(1));
    EXPECT_THAT(Publish(Replace("two")), IsVersion(2));
  }

  static BeginDraft Delta() {
    return {.key = "delta", .tables = {{.name = "b", .change = ChangeKind::kPatch}}};
  }

  FakeNode& AddSlowSpare(const std::string& name, const std::string& zone = "") {
    FakeNode& spare = AddNode(name, zone);
    spare.stalled = spare.repairing = true;
    return spare;
  }

  void DrainAndUndrain(const std::vector<std::string>& names) {
    Run(1s);
    for (const NodeAction action : {NodeAction::kDrain, NodeAction::kUndrain}) {
      for (const std::string& name : names)
        EXPECT_TRUE(Call<Empty>(kChangeNode, ChangeNode{name, action}).ok());
    }
  }

  void UnseatTwo() {
    AddSlowSpare("after-s0r0");
    AddSlowSpare("after-s0r1");
    DrainAndUndrain({"s0r0", "s0r1"});
  }

  void DrainAll() {
    for (const char* name : {"x", "y", "z"}) AddNode(name);
    Run(1s);
    for (const char* name : {"s0r0", "s0r1", "s0r2"})
      EXPECT_TRUE(Call<Empty>(kChangeNode, ChangeNode{name}).ok());
    Run(6s);
  }

  DraftRef CommitFor(const BeginDraft& request, Duration time) {
    const DraftRef draft = *Write(request);
    Send(kCommitDraft, CommitDraft{draft});
    Run(time);
    return draft;
  }
};

TEST(Durability, UndrainedReplicasCountAndKeepTheVersionUntilEverySuccessorHasIt) {
  for (const BeginDraft& request : {Cluster::Delta(), Cluster::Rollback("back", 1)}) {
    Cluster cluster;
    cluster.UnseatTwo();
    ASSERT_THAT(cluster.Publish(request), IsVersion(3));
    for (const char* successor : {"after-s0r0", "after-s0r1"}) {
      EXPECT_TRUE(cluster.Holds("s0r0", 3, 0) && cluster.Holds("s0r1", 3, 0));
      cluster.nodes[successor].stalled = false;
      cluster.Run(10s);
    }
    EXPECT_FALSE(cluster.Holds("s0r0", 3, 0) || cluster.Holds("s0r1", 3, 0));
  }
}

TEST(Durability, AReplicaCountsWhileTheLeaderMovesItsSeatToAnotherZone) {
  Cluster cluster;
  for (auto& [name, node] : cluster.nodes) {
    node.description.info.zone = name == "s0r2" ? "b" : "a";
    node.description.wish.reset();
  }
  cluster.Run(3s);
  cluster.AddSlowSpare("spare", "c");
  cluster.RunUntil([&] { return Lists(cluster.Saved().replicas[0], "spare"); });
  cluster.Run(1s);
  cluster.nodes[Lists(cluster.Saved().replicas[0], "s0r1") ? "s0r1" : "s0r0"].running = false;
  cluster.Run(3s);
  cluster.CommitFor(Cluster::Rollback("back", 1), 9s);
  EXPECT_THAT(cluster.Retained(), Contains(3));
}

TEST(Durability, TwoOutgoingReplicasOnOneMachineCountOnce) {
  Cluster cluster;
  cluster.UnseatTwo();
  cluster.nodes["s0r1"].description.machine = "s0r0";
  cluster.nodes["s0r2"].stalled = true;
  cluster.Run(3s);
  cluster.CommitFor(Cluster::Rollback("back", 1), 60s);
  EXPECT_THAT(cluster.Retained(), Not(Contains(3)));
}

TEST(Durability, ACopyThatIsParkedOnAReleasedReplicaIsNotOneOfTheTwo) {
  Cluster cluster;
  cluster.AddNode("spare");
  cluster.DrainAndUndrain({"s0r0"});
  cluster.RunUntil([&] { return cluster.nodes["s0r0"].copies.empty(); });
  cluster.nodes["s0r1"].running = false;
  cluster.nodes["s0r2"].stalled = true;
  cluster.Run(3s);
  const DraftRef draft = cluster.CommitFor(Cluster::Replace("three"), 20s);
  ASSERT_THAT(cluster.Retained(), Not(Contains(3)));
  EXPECT_THAT(cluster.Saved().FindDraft(draft.id)->candidate->holders[0], Contains("s0r0"));
}

TEST(Durability, ADeltaWhoseSecondReplicaIsInALongRepairFailsAndLetsARebuildBegin) {
  Cluster cluster;
  FakeNode& repairer = cluster.nodes["s0r1"];
  repairer.stalled = repairer.repairing = true;
  cluster.nodes["s0r2"].running = false;
  const DraftRef draft = cluster.CommitFor(Cluster::Delta(), 1s);
  repairer.lost = {cluster.Saved().FindDraft(draft.id)->candidate->manifest.identity};
  cluster.Run(40s);
  EXPECT_THAT(cluster.Retained(), Not(Contains(3)));
  repairer.stalled = false;
  EXPECT_THAT(cluster.Publish(Cluster::Replace("whole", {"b"})), IsVersion(3));
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnavailable, "still being repaired"));
}

TEST(Durability, ASecondSealAwaitsAThirdCopyUnlessTheFirstDidSoInVain) {
  for (const bool in_vain : {true, false}) {
    Cluster cluster;
    FakeNode& spare = cluster.AddSlowSpare("spare");
    cluster.nodes["s0r2"].running = false;
    cluster.Run(5s);
    const DraftRef whole = cluster.CommitFor(Cluster::Replace("whole", {"b"}), 20s);
    ASSERT_THAT(cluster.Publish(Cluster::Rollback("back", 1)), IsVersion(3));
    spare.stalled = in_vain;
    cluster.RunUntil([&] { return cluster.Saved().FindDraft(whole.id)->state == DraftState::kProposed; });
    spare.stalled = true;
    cluster.Run(in_vain ? 5s : 20s);
    EXPECT_EQ(cluster.Retained().back(), in_vain ? 4 : 3);
  }
}

TEST(Durability, ASecondSealAfterADeltaToAnotherTableAwaitsAThirdCopy) {
  Cluster cluster;
  FakeNode& spare = cluster.AddSlowSpare("spare");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(5s);
  const DraftRef whole = cluster.CommitFor(Cluster::Replace("whole"), 1s);
  spare.lost = {cluster.Saved().FindDraft(whole.id)->candidate->manifest.identity};
  spare.stalled = false;
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  spare.lost.clear();
  cluster.RunUntil([&] { return cluster.Saved().FindDraft(whole.id)->state == DraftState::kProposed; });
  spare.stalled = true;
  cluster.Run(20s);
  EXPECT_EQ(cluster.Retained().back(), 3);
  spare.stalled = false;
  ASSERT_THAT(cluster.Commit(whole), IsVersion(4));
  EXPECT_TRUE(cluster.Holds("spare", 4, 0));
}

TEST(Durability, ASecondSealAfterADeltaAsksNoStandInThatFailedTheFirst) {
  Cluster cluster;
  cluster.AddSlowSpare("spare");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(5s);
  cluster.CommitFor(Cluster::Delta(), 1s);
  cluster.CommitFor(Cluster::Replace("whole"), 0s);
  cluster.RunUntil([&] { return cluster.Retained().back() >= 3; });
  cluster.Run(5s);
  EXPECT_EQ(cluster.Retained().back(), 4);
}

TEST(Durability, DeltasStayWithTheNodeThatIsMakingTheThirdCopyAndThenWaitNoMore) {
  for (const std::string name : {"spare", "s0r2"}) {
    Cluster cluster;
    cluster.nodes["s0r2"].running = false;
    FakeNode& third = cluster.AddSlowSpare(name);
    third.advances = true;
    cluster.Run(5s);
    BeginDraft delta = Cluster::Delta();
    const DraftRef first = cluster.CommitFor(delta, 1s);
    cluster.AddNode("another");
    cluster.Run(10s);
    third.stalled = false;
    ASSERT_THAT(cluster.Commit(first), IsVersion(3));
    for (uint64_t number = 4; number < 7; ++number) {
      const Time start = cluster.now;
      delta.key = Cat("delta", number);
      ASSERT_THAT(cluster.Publish(delta), IsVersion(number));
      EXPECT_LT(cluster.now - start, 500ms);
      EXPECT_EQ(cluster.Saved().Current()->holders[0].back(), name);
    }
    EXPECT_EQ(cluster.nodes["another"].copies_made, 0);
  }
}

TEST(Durability, ANewLeaderCountsOutgoingReplicasThatAreNotDraining) {
  Cluster cluster;
  cluster.UnseatTwo();
  cluster.Elect();
  EXPECT_THAT(cluster.Publish(Cluster::Rollback("back", 1)), IsVersion(3));
}

TEST(Durability, APublishWaitsForAThirdCopyAsLongAsThatAdvances) {
  for (const BeginDraft& request : {Cluster::Delta(), Cluster::Replace("whole")}) {
    for (const std::string name : {"spare", "s0r2"}) {
      Cluster cluster;
      cluster.nodes["s0r2"].running = false;
      FakeNode& third = cluster.AddSlowSpare(name);
      third.advances = true;
      cluster.Run(5s);
      const DraftRef draft = cluster.CommitFor(request, 2min);
      cluster.Elect();
      cluster.Run(1min);
      EXPECT_EQ(cluster.Retained().back(), 2);
      third.stalled = false;
      ASSERT_THAT(cluster.Commit(draft), IsVersion(3));
      EXPECT_TRUE(cluster.Holds(name, 3, 0));
      EXPECT_EQ(cluster.Call<DraftStatus>(kGetDraft, draft)->warning, "");
    }
  }
}

TEST(Durability, ARollbackPassesADeltaThatWaits) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2").advances = true;
  cluster.Run(5s);
  cluster.CommitFor(Cluster::Delta(), 5s);
  const Time start = cluster.now;
  EXPECT_THAT(cluster.Publish(Cluster::Rollback("back", 1)), IsVersion(3));
  EXPECT_LT(cluster.now - start, 500ms);
}

TEST(Durability, ARollbackWaitsForAStandInThatIsNotInALongRepair) {
  Cluster cluster;
  FakeNode& spare = cluster.AddNode("spare");
  spare.stalled = true;
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  const DraftRef draft = cluster.CommitFor(Cluster::Rollback("back", 1), 10s);
  EXPECT_EQ(cluster.Retained().back(), 2);
  spare.stalled = false;
  ASSERT_THAT(cluster.Commit(draft), IsVersion(3));
  EXPECT_TRUE(cluster.Holds("spare", 3, 0));
}

TEST(Durability, APromotionWaitsForARepairForHalfAMinute) {
  Cluster cluster;
  BeginDraft held = Cluster::Replace("held");
  held.hold = true;
  ASSERT_THAT(cluster.Publish(held), IsVersion(3));
  cluster.AddSlowSpare("s0r2").advances = true;
  cluster.CommitFor({.key = "promote", .kind = DraftKind::kPromotion, .rollback_to = 3}, 20s);
  EXPECT_EQ(cluster.Retained().back(), 3);
  cluster.Run(15s);
  EXPECT_EQ(cluster.Retained().back(), 4);
}

TEST(Durability, ACandidateThatHasItsNumberAwaitsNoRepair) {
  Cluster cluster;
  cluster.RunUntilProposed(*cluster.Write(Cluster::Delta()));
  FakeNode& third = cluster.nodes["s0r2"];
  third.copies.clear();
  third.stalled = third.repairing = third.advances = true;
  cluster.Elect();
  cluster.Run(10s);
  EXPECT_EQ(cluster.Retained().back(), 3);
}

TEST(Durability, ThreeStandInsThatStallEndTheSearch) {
  Cluster cluster;
  cluster.options.replace_after = 1h;
  cluster.Elect();
  for (int spare = 0; spare < 6; ++spare) cluster.AddSlowSpare(Cat("spare", spare));
  cluster.AddSlowSpare("s0r2").refusal = {Code::kNoSpace, "short of memory"};
  cluster.Run(3s);
  cluster.CommitFor(Cluster::Delta(), 110s);
  EXPECT_EQ(cluster.Retained().back(), 3);
}

TEST(Durability, ALongSealOnEveryReplicaIsNoStall) {
  Cluster cluster;
  for (auto& [name, node] : cluster.nodes) node.stalled = true;
  cluster.AddNode("spare");
  cluster.CommitFor(Cluster::Replace("large"), 70s);
  EXPECT_THAT(cluster.Saved().replicas[0], Not(Contains("spare")));
}

TEST(Durability, WithOneLiveReplicaOnlyDrainingNodesMakeTheSecondCopy) {
  for (const bool draining : {true, false}) {
    Cluster cluster;
    cluster.UnseatTwo();
    for (const char* name : {"s0r0", "s0r1"})
      ASSERT_TRUE(!draining || cluster.Call<Empty>(kChangeNode, ChangeNode{name}).ok());
    for (const char* witness : {"x", "y"}) cluster.AddNode(witness);
    cluster.Run(10s);
    const DraftRef draft = *cluster.Write(Cluster::Delta());
    for (const char* name : {"after-s0r0", "after-s0r1"}) cluster.nodes[name].running = false;
    cluster.Run(5s);
    cluster.Send(kCommitDraft, CommitDraft{draft});
    cluster.Run(20s);
    EXPECT_EQ(cluster.Retained().back(), draining ? 3 : 2);
  }
}

TEST(Handover, ANodeThatHasGotTheBaseSinceTheDraftBeganParksItsThirdCopy) {
  Cluster cluster;
  const DraftRef early = *cluster.Write(Cluster::Replace("early"));
  cluster.nodes["s0r2"].running = false;
  cluster.AddNode("heir");
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  for (const char* name : {"a", "z"}) cluster.AddNode(name);
  cluster.Run(1s);
  ASSERT_THAT(cluster.Commit(early), IsVersion(4));
  EXPECT_THAT(cluster.Saved().Current()->holders[0], testing::ElementsAre("s0r0", "s0r1", "s0r2", "heir"));
}

TEST(Durability, AStandInThatStallsGivesWayToAnother) {
  Cluster cluster;
  cluster.AddSlowSpare("a-stuck");
  cluster.AddNode("b-sound");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(5s);
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  EXPECT_TRUE(cluster.Holds("b-sound", 3, 0));
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Not(Contains("a-stuck")));
}

TEST(Durability, AReplicaThatStallsHoldsUpOnlyOneDelta) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2");
  BeginDraft delta = Cluster::Delta();
  ASSERT_THAT(cluster.Publish(delta), IsVersion(3));
  const Time start = cluster.now;
  delta.key = "next";
  ASSERT_THAT(cluster.Publish(delta), IsVersion(4));
  EXPECT_LT(cluster.now - start, 500ms);
}

TEST(Durability, BesideThreeCopiesDeltasWaitOnlyForARepairThatTheyHaveOutrun) {
  Cluster cluster;
  FakeNode& successor = cluster.AddSlowSpare("spare");
  successor.advances = true;
  cluster.DrainAndUndrain({"s0r0"});
  BeginDraft delta = Cluster::Delta();
  ASSERT_THAT(cluster.Publish(delta), IsVersion(3));
  successor.is_outrun = true;
  delta.key = "next";
  const DraftRef draft = cluster.CommitFor(delta, 1min);
  EXPECT_EQ(cluster.Retained().back(), 3);
  successor.stalled = false;
  EXPECT_THAT(cluster.Commit(draft), IsVersion(4));
}

TEST(Durability, APublisherHearsOfTwoCopiesAndTheThirdIsMadeOnceANodeCanTakeIt) {
  Cluster cluster;
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  const DraftRef draft = *cluster.Write(Cluster::Delta());
  ASSERT_THAT(cluster.Commit(draft), IsVersion(3));
  EXPECT_THAT(cluster.Call<DraftStatus>(kGetDraft, draft)->warning,
              testing::HasSubstr("fewer than 3 copies of shard 0"));
  cluster.AddNode("spare");
  cluster.Run(2s);
  EXPECT_TRUE(cluster.Holds("spare", 3, 0));
  EXPECT_FALSE(cluster.Holds("spare", 2, 0)) << "the silent replica has that";
}

TEST(Durability, AHolderThatRestartsBeforeThePublisherHearsCausesNoWarning) {
  Cluster cluster;
  const DraftRef draft = cluster.CommitFor(Cluster::Delta(), 0s);
  cluster.RunUntil([&] { return cluster.Retained().back() == 3; });
  cluster.Restart("s0r2");
  cluster.nodes["s0r2"].copies.clear();  // until it has loaded them
  cluster.nodes["s0r2"].stalled = true;
  ASSERT_THAT(cluster.Commit(draft), IsVersion(3));
  EXPECT_EQ(cluster.Call<DraftStatus>(kGetDraft, draft)->warning, "");
}

TEST(Durability, AStandInThatRefusesIsNoHolderOfTheVersion) {
  Cluster cluster;
  cluster.AddNode("full").refusal = {Code::kNoSpace, "short of memory"};
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Not(Contains("full")));
}

TEST(Handover, ADrainingNodeThatHasYetToReportAVersionHoldsTheNextToo) {
  Cluster cluster;
  cluster.AddSlowSpare("spare").advances = true;
  cluster.Run(1s);
  ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"s0r0"}).ok());
  cluster.nodes["s0r0"].stalled = true;
  cluster.nodes["s0r0"].copies.erase({cluster.Saved().Current()->manifest.identity, 0});
  cluster.Run(100ms);
  const DraftRef draft = *cluster.Write(Cluster::Delta());
  EXPECT_THAT(cluster.Saved().FindDraft(draft.id)->holders[0], Contains("s0r0"));
}

TEST(Handover, TheHoldersOfADraftsRowsGetItsBase) {
  Cluster cluster;
  const DraftRef draft = *cluster.Write(Cluster::Replace("slow"));
  cluster.DrainAll();
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  ASSERT_THAT(cluster.Saved().Current()->holders[0], testing::SizeIs(3));
  cluster.RunUntilProposed(draft);
  EXPECT_THAT(cluster.Saved().FindVersion(3)->holders[0], testing::IsSupersetOf({"s0r0", "s0r1", "s0r2"}));
  cluster.Run(5s);
  EXPECT_THAT(cluster.nodes["s0r0"].copies, testing::IsEmpty());
}

TEST(Handover, ADraftWaitsWhileTheHoldersOfItsRowsFetchItsBase) {
  Cluster cluster;
  const DraftRef draft = *cluster.Write(Cluster::Replace("slow"));
  cluster.DrainAll();
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  for (auto& [name, node] : cluster.nodes) node.stalled = node.advances = true;
  cluster.Send(kCommitDraft, CommitDraft{draft});
  cluster.Run(1s);
  const Uid candidate = cluster.Saved().FindDraft(draft.id)->candidate->manifest.identity;
  for (auto& [name, node] : cluster.nodes) node.lost = {candidate};
  cluster.Run(20s);
  for (auto& [name, node] : cluster.nodes) {
    node.lost.clear();
    node.stalled = false;
  }
  EXPECT_THAT(cluster.Commit(draft), IsVersion(4));
}

TEST(Handover, NoCopyIsReleasedOnAReportThatFollowsAnOlderCatalog) {
  Cluster cluster;
  cluster.AddNode("spare");
  cluster.Run(5s);
  const Catalog old = cluster.nodes["s0r1"].known;
  cluster.Send(kChangeNode, ChangeNode{"s0r0"});
  for (const Time end = cluster.now + 10s; cluster.now < end; cluster.Step())
    cluster.nodes["s0r1"].known = old;
  EXPECT_TRUE(cluster.Holds("s0r0", 2, 0) && cluster.Holds("spare", 2, 0));
  cluster.Run(5s);
  EXPECT_FALSE(cluster.Holds("s0r0", 2, 0));
}

TEST(Handover, ADeadNodeThatWasReleasedDoesNotBecomeAHolderAgain) {
  Cluster cluster;
  cluster.AddNode("spare");
  cluster.nodes["s0r0"].running = false;
  cluster.Run(70s);
  cluster.nodes["s0r1"].running = false;
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Not(Contains("s0r0")));
}

TEST(Durability, AReplicaThatNeverReportsOnTheCopyHasStalled) {
  Cluster cluster;
  const Catalog old = cluster.nodes["s0r2"].known;
  cluster.CommitFor(Cluster::Delta(), 0s);
  for (const Time end = cluster.now + 40s; cluster.now < end; cluster.Step())
    cluster.nodes["s0r2"].known = old;
  EXPECT_THAT(cluster.Retained(), Contains(3));
}

TEST(Durability, ARepairThatKeepsKillingItsNodeHasStalled) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2").advances = true;
  cluster.CommitFor(Cluster::Delta(), 10s);
  for (int crash = 0; crash < 3; ++crash) {
    cluster.Restart("s0r2");
    cluster.Run(10s);
  }
  EXPECT_THAT(cluster.Retained(), Contains(3));
}

// It is silent for a while after each crash.
void CrashInRepair(Cluster& cluster, int times) {
  for (int crash = 0; crash < times; ++crash) {
    cluster.Run(8s);
    cluster.nodes["s0r2"].running = false;
    cluster.Run(3s);
    cluster.Restart("s0r2");
  }
  cluster.Run(1s);
}

TEST(Durability, SoHasOneThatIsSlowToRestartAndItLosesItsSeat) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2").advances = true;
  cluster.AddNode("spare");
  CrashInRepair(cluster, 8);
  EXPECT_THAT(cluster.Saved().replicas[0], Contains("spare"));
}

TEST(Durability, ARepairThatOutlastsItsCrashesIsAwaitedAgain) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2").advances = true;
  CrashInRepair(cluster, 3);
  cluster.Run(20s);
  cluster.CommitFor(Cluster::Delta(), 1min);
  EXPECT_EQ(cluster.Retained().back(), 2);
}

void FailDisk(FakeNode& node, Duration time) {
  node.refusal = {Code::kIoError, "input/output error"};
  node.disk_failing_for = time;
}

TEST(FailedDisks, TwoOfAShardLoseTheirSeats) {
  Cluster cluster;
  for (const char* name : {"x", "y"}) cluster.AddNode(name);
  cluster.Run(1s);
  for (const Duration time : {Duration(1s), Duration(1h)}) {
    EXPECT_THAT(cluster.Saved().replicas[0], testing::ElementsAre("s0r0", "s0r1", "s0r2"));
    for (const char* name : {"s0r0", "s0r1"}) FailDisk(cluster.nodes[name], time);
    cluster.Run(10s);
  }
  EXPECT_THAT(cluster.Saved().Current()->holders[0], testing::UnorderedElementsAre("x", "y", "s0r2"));
  EXPECT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
}

TEST(FailedDisks, WithNoSpareTheCopyIsParkedOnceAndInherited) {
  TestCluster cluster(2);
  ASSERT_THAT(cluster.Publish(Cluster::Replace("one", {"b"})), IsVersion(1));
  // So that the copy is not parked on the node that would be chosen later.
  for (const char* name : {"s1r0", "s1r1"}) cluster.nodes[name].free_disk_bytes = 1;
  FailDisk(cluster.nodes["s0r0"], 1h);
  cluster.Run(10s);
  for (const char* name : {"s1r0", "s1r1"}) cluster.nodes[name].free_disk_bytes.reset();
  const std::vector<std::string> holders = cluster.Saved().Current()->holders[0];
  ASSERT_THAT(holders, testing::SizeIs(4));
  const uint64_t copies_made = cluster.nodes[holders.back()].copies_made;
  cluster.Run(1min);
  EXPECT_TRUE(cluster.Holds(holders.back(), 1, 0));
  EXPECT_EQ(cluster.nodes[holders.back()].copies_made, copies_made);
  const DraftRef draft = *cluster.Write(Cluster::Delta());
  EXPECT_EQ(cluster.Saved().FindDraft(draft.id)->holders[0], holders);
}

TEST(FailedDisks, ALeaderWithoutProofHasTheirCopiesMadeToo) {
  Cluster cluster;
  for (const char* name : {"s0r0", "s0r1"}) {
    FailDisk(cluster.nodes[name], 1h);
    cluster.nodes[name].syncs_witness = false;
  }
  cluster.Elect();
  cluster.AddNode("spare");
  cluster.Run(20s);
  ASSERT_THAT(cluster.Saved().replicas[0], Not(Contains("spare")));
  EXPECT_TRUE(cluster.Holds("spare", 2, 0));
}

// A replica of shard 0 has failed, and with no spare a replica of shard 1 has been told to park the copy.
struct ParkedCopy : TestCluster {
  explicit ParkedCopy(const std::function<void(TestCluster&)>& fail = KillReplica) : TestCluster(2) {
    EXPECT_THAT(Publish(Replace("one")), IsVersion(1));
    fail(*this);
    Run(70s);
    stand_in = Saved().Current()->holders[0].back();
    EXPECT_TRUE(stand_in.starts_with("s1"));
  }

  static void KillReplica(TestCluster& cluster) { cluster.nodes["s0r2"].running = false; }

  void RunOutOfRoom() { nodes[stand_in].short_of_memory_for[Saved().Current()->manifest.identity] = 1s; }

  // Nor has any other node room for the copy.
  void ReturnWithNoRoom() {
    for (const char* name : {"s1r0", "s1r1", "s1r2"}) nodes[name].free_disk_bytes = 1;
    Restart(stand_in);
    RunOutOfRoom();
  }

  bool KeepsStandIn() { return Lists(Saved().Current()->holders[0], stand_in); }

  std::string stand_in;
};

TEST(FailedDisks, TheirCopiesLetNoEmptiedHolderGo) {
  ParkedCopy cluster([](TestCluster& failing) { FailDisk(failing.nodes["s0r0"], 1h); });
  cluster.ReturnWithNoRoom();
  cluster.Run(10s);
  EXPECT_TRUE(cluster.KeepsStandIn());
  EXPECT_EQ(cluster.GetStatus().versions.back().fewest_copies, 2);
}

TEST(Handover, ANewLeaderReleasesAStandInThatNeverHadItsCopy) {
  ParkedCopy cluster([](TestCluster& failing) {
    for (auto& [name, node] : failing.nodes) node.stalled = node.advances = true;
    ParkedCopy::KillReplica(failing);
  });
  cluster.Elect();
  cluster.Run(5s);
  cluster.RunOutOfRoom();
  cluster.Run(10s);
  EXPECT_FALSE(cluster.KeepsStandIn());
}

TEST(FailedDisks, NoOtherCopyIsReleasedOnTheWordOfOne) {
  Cluster cluster;
  FakeNode& successor = cluster.AddSlowSpare("spare");
  cluster.DrainAndUndrain({"s0r0"});
  FailDisk(cluster.nodes["s0r1"], 1s);
  successor.stalled = false;
  cluster.Run(20s);
  EXPECT_TRUE(cluster.Holds("s0r0", 2, 0));
  cluster.nodes["s0r1"].refusal = {};
  cluster.Run(5s);
  EXPECT_FALSE(cluster.Holds("s0r0", 2, 0));
}

TEST(Handover, AnEmptiedDrainingNodeStaysAHolderWhileItsSuccessorFills) {
  struct Case {
    std::vector<std::string> silent;
    std::vector<std::string> lacking;
    bool restarts = false;
  };
  std::vector<Case> cases;
  for (const bool restarts : {false, true}) {
    cases.insert(cases.end(), {{{}, {"old"}, restarts},
                               {{"spare"}, {"old"}, restarts},
                               {{"s0r2"}, {"old", "s0r1", "spare"}, restarts}});
  }
  for (const auto& [silent, lacking, restarts] : cases) {
    Cluster cluster;
    cluster.AddNode("old");  // Its process starts with no duty.
    cluster.DrainAndUndrain({"s0r0"});
    cluster.Run(10s);
    cluster.nodes["s0r0"].running = false;
    FakeNode& successor = cluster.AddSlowSpare("spare");
    successor.advances = true;
    cluster.Run(5s);
    ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"old"}).ok());
    cluster.Run(5s);
    for (const std::string& name : silent) cluster.nodes[name].running = false;
    cluster.Run(5s);
    for (const std::string& name : lacking)
      cluster.nodes[name].lost = {cluster.Saved().Current()->manifest.identity};
    if (restarts) cluster.Restart("old");
    cluster.Run(10s);
    EXPECT_THAT(cluster.Saved().Current()->holders[0], Contains("old"));
    for (const std::string& name : silent) cluster.Restart(name);
    for (const char* name : {"s0r1", "spare"}) cluster.nodes[name].lost.clear();
    successor.stalled = false;
    cluster.Run(10s);
    EXPECT_THAT(cluster.Saved().Current()->holders[0], Not(Contains("old")));
  }
}

TEST(Handover, ASeatedNodeThatReturnsWithNoRoomForItsParkedCopyStaysAHolderUntilThatIsMadeUp) {
  for (const bool elects : {false, true}) {
    ParkedCopy cluster;
    cluster.ReturnWithNoRoom();
    if (elects) cluster.Elect();
    cluster.Run(10s);
    EXPECT_TRUE(cluster.KeepsStandIn());
    cluster.AddNode("spare");
    cluster.Run(70s);
    EXPECT_FALSE(cluster.KeepsStandIn());
  }
}

TEST(Handover, ARollbackKeepsAnEmptiedHolderOfItsTarget) {
  Cluster cluster;
  cluster.AddSlowSpare("spare").advances = true;
  cluster.DrainAndUndrain({"s0r0"});
  cluster.Restart("s0r0");
  const Catalog saved = cluster.Saved();
  for (const VersionRecord& version : saved.versions)
    cluster.nodes["s0r0"].short_of_memory_for[version.manifest.identity] = 1s;
  cluster.nodes["s0r0"].refusal = {Code::kNoSpace, "short of memory"};
  cluster.Run(5s);
  ASSERT_THAT(cluster.Publish(Cluster::Rollback("back", 1)), IsVersion(3));
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], Contains("s0r0"));
}

TEST(Handover, AnEmptiedHoldersDutyOutlastsDeltasUntilTheCopyIsMadeUp) {
  ParkedCopy cluster;
  cluster.ReturnWithNoRoom();
  cluster.nodes[cluster.stand_in].refusal = {Code::kNoSpace, "short of memory"};
  BeginDraft delta = {.tables = {{.name = "a", .change = ChangeKind::kPatch}}};
  for (uint64_t number = 2; number < 6; ++number) {
    delta.key = Cat("delta", number);
    ASSERT_THAT(cluster.Publish(delta), IsVersion(number));
    cluster.nodes[cluster.stand_in].short_of_memory_for[cluster.Saved().Current()->manifest.identity] = 1s;
    cluster.Run(15s);
    ASSERT_TRUE(cluster.KeepsStandIn()) << number;
  }
  cluster.AddNode("spare");
  cluster.Run(70s);
  EXPECT_FALSE(cluster.KeepsStandIn());
}

TEST(Handover, StandInsThatStallDoNotPileUp) {
  TestCluster cluster(4);
  ASSERT_THAT(cluster.Publish(Cluster::Replace("one")), IsVersion(1));
  for (auto& [name, node] : cluster.nodes) node.stalled = true;
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3min);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], testing::SizeIs(4));
}

// One replica is dead, and another is fetching the shard from the third.
struct LastCopy : Cluster {
  LastCopy() {
    nodes["s0r2"].running = false;
    repairer.copies.clear();
    repairer.stalled = repairer.repairing = repairer.advances = true;
    Run(3s);
  }

  DraftRef Await(const BeginDraft& request, Duration time) {
    const DraftRef draft = CommitFor(request, 1s);
    repairer.lost = {Saved().FindDraft(draft.id)->candidate->manifest.identity};
    Run(time);
    return draft;
  }

  FakeNode& repairer = nodes["s0r1"];
};

TEST(SecondCopy, ADeltaOrARollbackWaitsForARepairThatAdvances) {
  for (const BeginDraft& request : {Cluster::Delta(), Cluster::Rollback("back", 1)}) {
    LastCopy cluster;
    const DraftRef draft = cluster.Await(request, 2min);
    EXPECT_FALSE(cluster.Write(Cluster::Replace("needs-the-base-too", {"b"})).ok());
    cluster.Run(1min);
    EXPECT_EQ(cluster.Retained().back(), 2);
    cluster.repairer.lost.clear();
    cluster.repairer.stalled = false;
    EXPECT_THAT(cluster.Commit(draft), IsVersion(3));
  }
}

TEST(SecondCopy, ReplicasThatMissedTheRowsAwaitTheSealOfTheOneThatHasThem) {
  for (const bool seals : {true, false}) {
    Cluster cluster;
    for (auto& [name, node] : cluster.nodes) node.stalled = true;
    const DraftRef draft = cluster.CommitFor(Cluster::Replace("large"), 1s);
    const Uid candidate = cluster.Saved().FindDraft(draft.id)->candidate->manifest.identity;
    for (const char* name : {"s0r1", "s0r2"}) cluster.nodes[name].lost = {candidate};
    cluster.Run(1min);
    ASSERT_THAT(cluster.Saved().drafts, testing::SizeIs(1));
    cluster.nodes["s0r0"].stalled = false;
    if (!seals) cluster.nodes["s0r0"].lost = {candidate};
    cluster.Run(3s);
    for (const char* name : {"s0r1", "s0r2"}) {
      if (seals) cluster.nodes[name].lost.clear();
      cluster.nodes[name].stalled = false;
    }
    cluster.Run(10s);
    EXPECT_THAT(cluster.Saved().drafts, testing::IsEmpty());
    EXPECT_EQ(cluster.Retained().back(), seals ? 3 : 2);
  }
}

TEST(SecondCopy, ItGivesWayToARebuildOfEveryTable) {
  for (const BeginDraft& request : {Cluster::Delta(), Cluster::Rollback("back", 1)}) {
    LastCopy cluster;
    const DraftRef draft = cluster.Await(request, 20s);
    const BeginDraft rebuild = Cluster::Replace("whole", {"a", "b"});
    EXPECT_FALSE(cluster.Write(rebuild).ok());
    cluster.Run(12s);
    EXPECT_TRUE(cluster.Write(rebuild).ok());
    EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnavailable, "still being repaired"));
  }
}

TEST(SecondCopy, ItFailsIfTheRepairStallsOrCountsNoProgress) {
  for (const auto flag : {&FakeNode::advances, &FakeNode::counts_progress}) {
    LastCopy cluster;
    cluster.repairer.*flag = false;
    cluster.Await(Cluster::Delta(), 45s);
    EXPECT_THAT(cluster.Saved().drafts, testing::IsEmpty());
  }
}

TEST(SecondCopy, ItFailsIfTheLastSourceLosesTheBase) {
  LastCopy cluster;
  cluster.Await(Cluster::Delta(), 5s);
  const Catalog saved = cluster.Saved();
  cluster.nodes["s0r0"].lost = {saved.Current()->manifest.identity, *cluster.repairer.lost.begin()};
  cluster.Run(15s);
  EXPECT_THAT(cluster.Saved().drafts, testing::IsEmpty());
}

TEST(Durability, AStandInThatCountsNoProgressIsLeftToFinishAndNoOtherIsAsked) {
  Cluster cluster;
  cluster.AddSlowSpare("a-old").counts_progress = false;
  cluster.AddNode("b-free");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  cluster.Run(5s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], testing::ElementsAre("s0r0", "s0r1", "s0r2", "a-old"));
}

// Open: a node of 0.1.0 counts no progress, so its repair looks like a stall.
TEST(Durability, KnownGapADeltaAwaitsTheRepairOfAnEarlierReleasesNode) {
  const auto awaits = [](bool counts_progress) {
    Cluster cluster;
    FakeNode& repairer = cluster.AddSlowSpare("s0r2");
    repairer.advances = true;
    repairer.counts_progress = counts_progress;
    cluster.CommitFor(Cluster::Delta(), 45s);
    return cluster.Saved().CurrentNumber(kDefaultModelName) == 2;
  };
  ASSERT_TRUE(awaits(true));
  const bool awaits_earlier_release = awaits(false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(awaits_earlier_release), "awaits_earlier_release");
}

// A replica is fetching a large model, and lacks the small default one too.
struct TwoModels : Cluster {
  TwoModels() {
    BeginDraft large = Replace("large");
    large.model = "large";
    rows_in_next_table = 1'000'000;
    EXPECT_THAT(Publish(large), IsVersion(3));
    rows_in_next_table = 100;
    AddSlowSpare("s0r2").advances = true;
  }
};

TEST(Durability, ASmallModelParksItsCopyRatherThanWaitForALargeOnesRepair) {
  TwoModels cluster;
  cluster.AddNode("spare");
  cluster.CommitFor(Cluster::Delta(), 10s);
  EXPECT_THAT(cluster.Retained(), Contains(4));
}

TEST(Durability, OneModelsProgressHidesNoStallOfAnother) {
  TwoModels cluster;
  cluster.nodes["s0r2"].advances_only = cluster.Saved().FindVersion(3)->manifest.identity;
  cluster.CommitFor(Cluster::Delta(), 40s);
  EXPECT_THAT(cluster.Retained(), Contains(4));
}

TEST(Durability, ADeltaThatARollbackHasDoomedWaitsNoLonger) {
  Cluster cluster;
  cluster.AddSlowSpare("s0r2").advances = true;
  const DraftRef draft =
      cluster.CommitFor({.key = "doomed", .tables = {{.name = "a", .change = ChangeKind::kPatch}}}, 5s);
  ASSERT_THAT(cluster.Publish(Cluster::Rollback("back", 1)), IsVersion(3));
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kConflict, "version 3"));
}

TEST(Durability, AStandInThatKeepsLoadingItsDiskKeepsNoOtherFromBeingAsked) {
  Cluster cluster;
  FakeNode& loading = cluster.AddNode("a-loading");
  loading.stalled = true;
  loading.counts_progress = false;
  cluster.AddNode("b-free");
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  ASSERT_THAT(cluster.Publish(Cluster::Delta()), IsVersion(3));
  EXPECT_TRUE(cluster.Holds("b-free", 3, 0));
}

}  // namespace
}  // namespace sheaf
