#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// It was only paused, so it has still caught up.
void Resume(FakeNode& node) {
  node.running = true;
  node.waiting = false;
}

// The number that the one cold start or accepted loss since `last` has moved on to.
uint64_t OnlyJumpAfter(uint64_t last, const Catalog& catalog) {
  const auto jumps = [](const Event& event) {
    return event.action == "recover" || event.action == "cold-start";
  };
  EXPECT_EQ(std::ranges::count_if(catalog.events, jumps), 1);
  EXPECT_EQ(catalog.skipped_from, last + 1);
  EXPECT_GT(catalog.skipped_to, last + kSkippedAtLoss);
  return catalog.skipped_to;
}

BeginDraft Replace(const std::string& key) { return TestCluster::Replace(key); }

TEST(CatalogStore, OnlyOneControllerLeadsAndADeposedOneCannotWrite) {
  FakeKvStore etcd;
  CatalogStore first = *CatalogStore::Campaign(etcd, "first");
  EXPECT_THAT(CatalogStore::Campaign(etcd, "second"), FailsWith(Code::kConflict, "first leads"));
  etcd.AdvanceTime(kLeaderLease + 1s);
  ASSERT_TRUE(CatalogStore::Campaign(etcd, "second").ok());
  EXPECT_EQ(first.Save({}).code(), Code::kConflict);
  EXPECT_EQ(first.Renew().code(), Code::kNotLeader);
}

TEST(CatalogStore, AStandbyEndsAnOverdueLeaseThatEtcdHasKept) {
  FakeKvStore etcd;
  CatalogStore first = *CatalogStore::Campaign(etcd, "first");
  etcd.SetWallClockBack(1h);
  etcd.AdvanceTime(kLeaderLease);
  ASSERT_TRUE(first.Renew().ok());
  etcd.AdvanceTime(kLeaderLease);
  EXPECT_THAT(CatalogStore::Campaign(etcd, "second"), FailsWith(Code::kConflict, "first leads"));
  etcd.AdvanceTime(1s);
  ASSERT_TRUE(CatalogStore::Campaign(etcd, "second").ok());
  EXPECT_EQ(first.Save({}).code(), Code::kConflict);
}

TEST(CatalogStore, AControllerOfAnotherClusterStaysOutOfTheElection) {
  TestCluster cluster;
  cluster.options.cluster_name = "ours";
  cluster.Elect();
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.etcd.AdvanceTime(kLeaderLease + 1s);
  EXPECT_THAT(CatalogStore::Campaign(cluster.etcd, "lost", "theirs"),
              FailsWith(Code::kInvalidArgument, "ours"));
  EXPECT_TRUE(CatalogStore::Campaign(cluster.etcd, "second", "ours").ok());
}

TEST(Failover, ANewLeaderAtAnyStepFinishesTheCommitUnderTheSameNumber) {
  for (int steps = 0; steps < 12; ++steps) {
    TestCluster cluster;
    const DraftRef draft = *cluster.Write(Replace("one"));
    cluster.Send(kCommitDraft, CommitDraft{draft, true});
    cluster.Run(steps * 10ms);
    cluster.Elect();
    EXPECT_THAT(cluster.Commit(draft), IsVersion(1)) << steps;
    EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2)) << steps;
  }
}

TEST(Failover, AWriteWhoseOutcomeIsUnknownPublishesOnce) {
  using Fault = FakeKvStore::CommitFault;
  for (const Fault fault : {Fault::kLoseRequest, Fault::kLoseReply, Fault::kDelay}) {
    TestCluster cluster;
    const DraftRef draft = *cluster.Write(Replace("one"));
    cluster.RunUntilProposed(draft);
    cluster.etcd.InjectCommitFault(fault);
    EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
    EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
    cluster.etcd.DeliverDelayed();
    EXPECT_THAT(cluster.Retained(), ElementsAre(1, 2));
  }
}

TEST(Failover, AnInheritedProposalIsNotAbortedWhileNodesThatMayKnowBetterAreAway) {
  TestCluster cluster(1);
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  cluster.nodes["s0r0"].running = cluster.nodes["s0r1"].running = false;
  cluster.Elect();
  EXPECT_THAT(cluster.Call<DraftStatus>(kCancelDraft, draft), FailsWith(Code::kNotLeader, ""));
  EXPECT_THAT(cluster.Saved().drafts, SizeIs(1));
  Resume(cluster.nodes["s0r0"]);
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Rebuild, ALostCatalogComesBackFromTheNodesWithItsKeys) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  cluster.etcd.Restore({});
  cluster.Wipe("s0r0");
  cluster.Elect();
  EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_TRUE(cluster.Holds("s1r1", 1, 1));
  EXPECT_THAT(cluster.Publish(Replace("three")), IsVersion(3));
}

TEST(Rebuild, BlankNodesThatArriveFirstDoNotStartANewCluster) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.etcd.Restore({});
  for (const char* name : {"s0r0", "s0r1", "s1r0", "s1r1"}) cluster.Wipe(name);
  cluster.nodes["s0r2"].running = cluster.nodes["s1r2"].running = false;
  cluster.Elect();
  cluster.Run(30s);
  EXPECT_THAT(cluster.Publish(Replace("two")), FailsWith(Code::kUnavailable, "no catalog yet"));
  EXPECT_THAT(cluster.CallOnce(kInit, Init()), FailsWith(Code::kNotLeader, "lacks nodes"));
  cluster.Restart("s0r2");
  cluster.Restart("s1r2");
  cluster.Run(1s);
  EXPECT_THAT(cluster.Publish(Replace("two")), FailsWith(Code::kUnavailable, "s0r0, s0r1, s1r0, s1r1"));
  EXPECT_EQ(cluster.GetStatus().version, 1U);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 0U) << "the blank nodes have been refilled";
}

TEST(Rebuild, APublishAtAnyMomentAfterEtcdIsLostJoinsTheOldCluster) {
  for (int steps = 0; steps < 8; ++steps) {
    TestCluster cluster;
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    cluster.etcd.Restore({});
    cluster.Elect();
    cluster.Run(steps * 10ms);
    EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2)) << steps;
  }
}

TEST(Rebuild, ARestoredBackupIsOvertakenEvenUnderARunningLeader) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const KvRange backup = cluster.etcd.Backup();
  for (int i = 2; i <= 3; ++i) {
    cluster.Elect();
    ASSERT_THAT(cluster.Publish(Replace(Cat(i))), IsVersion(i));
  }
  const Revision before = cluster.Saved().stamp.revision;
  cluster.etcd.Restore(backup);
  EXPECT_THAT(cluster.Publish(Replace("four")), IsVersion(4));
  EXPECT_GT(cluster.Saved().stamp.revision.epoch, before.epoch);
  EXPECT_TRUE(cluster.Holds("s0r0", 3, 0));
}

TEST(Rebuild, ALeaderWaitsWhileOnlyNodesThatMissedThePublishAreUp) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const KvRange backup = cluster.etcd.Backup();
  cluster.nodes["s0r2"].running = cluster.nodes["s1r2"].running = false;
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  for (auto& [name, node] : cluster.nodes) node.running = !node.running;
  cluster.etcd.Restore(backup);
  cluster.Elect();
  const int writes = cluster.writes;
  cluster.Restart("s0r2");
  cluster.Restart("s1r2");
  cluster.Run(20s);
  EXPECT_EQ(cluster.writes, writes);
  EXPECT_EQ(cluster.GetStatus().under_replicated, 2U);
  cluster.Restart("s1r0");
  cluster.Run(1s);
  EXPECT_EQ(cluster.GetStatus().version, 2U);
}

TEST(Rebuild, APromiseProvesNothingUntilItsNodesNewerCatalogHasArrived) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const KvRange backup = cluster.etcd.Backup();
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  for (auto& [name, node] : cluster.nodes) node.sends_catalogs = false;
  cluster.etcd.Restore(backup);
  cluster.Elect();
  cluster.Run(10s);
  for (auto& [name, node] : cluster.nodes) {
    EXPECT_EQ(node.witness.stored.published, 2U);
    node.sends_catalogs = true;
  }
  cluster.Run(1s);
  EXPECT_THAT(cluster.Publish(Replace("three")), IsVersion(3));
}

TEST(Rebuild, AVersionThatOnlyItsWitnessesHaveIsToldToNobodyUntilItIsSavedAgain) {
  TestCluster cluster(1);
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  cluster.nodes["s0r1"].syncs_witness = cluster.nodes["s0r2"].syncs_witness = false;
  cluster.RunUntil([&] { return cluster.nodes["s0r0"].witness.stored.published == 1; });
  cluster.Elect();
  cluster.Run(10s);
  for (auto& [name, node] : cluster.nodes) {
    EXPECT_EQ(node.known.stamp.published, 0U);
    node.syncs_witness = true;
  }
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Rebuild, NoTimeoutStandsInForProofAndOnlyAnAcceptedLossSkipsNumbers) {
  for (const bool they_return : {false, true}) {
    TestCluster cluster(1);
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    cluster.nodes["s0r0"].running = cluster.nodes["s0r1"].running = false;
    cluster.AddNode("spare");
    cluster.Elect();
    const int writes = cluster.writes;
    cluster.Run(65s);
    ASSERT_TRUE(cluster.Holds("spare", 1, 0));
    EXPECT_EQ(cluster.writes, writes);
    EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s0r0", "s0r1"));
    if (they_return) {
      Resume(cluster.nodes["s0r1"]);
    } else {
      EXPECT_THAT(cluster.Call<Empty>(kRecover, Recover{.accept_loss = {"s0r0"}}),
                  FailsWith(Code::kInvalidArgument, "also awaits s0r1"));
      ASSERT_TRUE(cluster.Call<Empty>(kRecover, Recover{.accept_loss = {"s0r0", "s0r1"}}).ok());
    }
    cluster.Run(5s);
    EXPECT_THAT(cluster.GetStatus().recovery.awaited, IsEmpty());
    const uint64_t next = they_return ? 2 : OnlyJumpAfter(1, cluster.Saved());
    EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(next));
  }
}

TEST(Rebuild, AnAcceptedLossWaitsForSlowWitnessesAndSkipsNumbersOnce) {
  const Recover request{.accept_loss = {"s0r0", "s0r1"}};
  for (const bool all_are_slow : {true, false}) {
    TestCluster cluster(1);
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    for (const std::string& name : request.accept_loss) cluster.Wipe(name);
    cluster.Run(30s);
    const Ballot before = cluster.nodes["s0r2"].witness.promised;
    cluster.Send(kRecover, request);
    cluster.RunUntil([&] {
      return std::ranges::all_of(cluster.nodes,
                                 [&](const auto& node) { return node.second.witness.promised > before; });
    });
    for (auto& [name, node] : cluster.nodes) node.syncs_witness = name == "s0r2" && !all_are_slow;
    cluster.Run(5s);
    EXPECT_EQ(cluster.CallOnce(kRecover, request).status().code(), Code::kNotLeader);

    for (auto& [name, node] : cluster.nodes) node.syncs_witness = true;
    ASSERT_TRUE(cluster.Call<Empty>(kRecover, request).ok());
    const uint64_t next = OnlyJumpAfter(1, cluster.Saved());
    EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(next));
  }
}

TEST(Rebuild, AVersionThatOnlyAnAbsentNodeKnowsToBePublishedIsPublishedAgainAsItWas) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  cluster.RunUntil([&] { return !cluster.Retained().empty(); });
  for (auto& [name, node] : cluster.nodes) {
    if (name != "s1r2") cluster.Restart(name);  // Before they have stored the news.
  }
  cluster.nodes["s1r2"].running = false;  // It is no witness.
  cluster.etcd.Restore({});
  cluster.Elect();
  cluster.Run(10s);
  ASSERT_THAT(cluster.Retained(), ElementsAre(1));
  EXPECT_EQ(cluster.Saved().Current()->manifest, cluster.nodes["s1r2"].known.Current()->manifest);
}

TEST(Rebuild, ANodeOfAnotherClusterIsRefusedAndKeepsItsData) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& stranger = cluster.AddNode("stranger");
  stranger.known.stamp = {Uid{7, 7}, {9, 99}, 1, 50, 50};
  cluster.Run(2s);
  EXPECT_FALSE(cluster.Saved().members.contains("stranger"));
  EXPECT_EQ(stranger.known.stamp.cluster, (Uid{7, 7}));
  EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
}

TEST(Proof, ANodeWhoseDiskRulesOutTheCatalogIsRefusedByEachLeader) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& spare = cluster.AddNode("spare");
  spare.is_misfit = true;
  for (int leader = 0; leader < 2; ++leader) {
    cluster.Run(10s);
    EXPECT_EQ(spare.ruled_out.ballot(), cluster.Saved().stamp.ballot());
    EXPECT_THAT(cluster.GetStatus().recovery.foreign, SizeIs(1));
    cluster.Elect();
  }
}

// s0r2 misses version 2. Then s0r0 goes back to its disk from before, and s0r1 is away.
void StrandAnOldDisk(TestCluster& cluster) {
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const FakeNode old = cluster.nodes["s0r0"];
  cluster.nodes["s0r2"].running = false;
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  cluster.nodes["s0r1"].running = false;
  cluster.nodes["s0r0"] = old;
  cluster.Restart("s0r0");
  cluster.Restart("s0r2");
}

TEST(Rebuild, WithEtcdErasedAnOldDiskAndAStaleNodeDoNotOutvoteAnAbsentWitness) {
  TestCluster cluster(1);
  StrandAnOldDisk(cluster);
  cluster.etcd.Restore({});
  for (int election = 0; election < 2; ++election) {
    cluster.Elect();
    cluster.Run(10s);
    EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s0r1"));
  }
  cluster.Restart("s0r1");
  cluster.Run(1s);
  const uint64_t next = OnlyJumpAfter(2, cluster.Saved());
  EXPECT_THAT(cluster.Publish(Replace("three")), IsVersion(next));
}

TEST(Rebuild, NorAWitnessThatIsUpAndCannotShowWhatItKnows) {
  for (const bool is_refused : {false, true}) {
    TestCluster cluster(1);
    StrandAnOldDisk(cluster);
    cluster.etcd.Restore({});
    cluster.Elect();
    cluster.Run(1s);
    FakeNode& node = cluster.nodes["s0r1"];
    if (is_refused) {
      node.level = kLowestLevel;
    } else {
      node.witness = {};
      node.stored = {};
    }
    cluster.Restart("s0r1");
    cluster.Run(10s);
    EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s0r1")) << is_refused;
  }
}

TEST(Rebuild, NorDoTheyWithABackupOfEtcdThatIsOlderThanBoth) {
  TestCluster cluster(1);
  ASSERT_TRUE(cluster.Write(Replace("one")).ok());
  const KvRange backup = cluster.etcd.Backup();
  StrandAnOldDisk(cluster);
  cluster.etcd.Restore(backup);
  cluster.Elect();
  cluster.Run(10s);
  EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s0r1"));
}

TEST(RepairNote, ANewLeaderKeepsBothItsHoldersAndTheFinishedParts) {
  for (const bool elects : {true, false}) {
    TestCluster cluster(1);
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    BeginDraft request = Replace("two");
    request.idle_timeout = 1h;
    const DraftRef draft = *cluster.Write(request);
    cluster.nodes["s0r0"].running = cluster.nodes["s0r1"].running = false;
    cluster.AddNode("spare");
    cluster.Run(65s);
    ASSERT_TRUE(cluster.Holds("spare", 1, 0));
    for (auto& [name, node] : cluster.nodes) node.known = NewsPart(node.known);
    if (elects) cluster.Elect();
    cluster.Run(1s);
    cluster.Restart("s0r1");
    for (int step = 0; step < 50; ++step, cluster.Step())
      ASSERT_TRUE(Lists(cluster.nodes["spare"].known.versions[0].holders[0], "spare")) << step;
    EXPECT_THAT(cluster.Saved().FindDraft(draft.id)->parts, SizeIs(1));
  }
}

}  // namespace
}  // namespace sheaf
