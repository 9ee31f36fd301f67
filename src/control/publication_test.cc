#include <gtest/gtest-spi.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

const auto Replace = [](const std::string& key, const std::vector<std::string>& tables = {"a"}) {
  return TestCluster::Replace(key, tables);
};

BeginDraft Patch(const std::string& key, const std::string& table) {
  BeginDraft request = Replace(key, {table});
  request.tables[0].change = ChangeKind::kPatch;
  return request;
}

TEST(Publication, SucceedsOnlyOnceEveryLiveReplicaHasTheVersionAndItsRecord) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (const auto& [name, node] : cluster.nodes) {
    EXPECT_TRUE(cluster.Holds(name, 1, node.description.wish->shard)) << name;
    EXPECT_EQ(node.stored.stamp.published, 1U) << name;
  }
  EXPECT_EQ(cluster.Saved().Current()->manifest.tables[0].rows, 100U);
}

TEST(Publication, IsNotCommittedUntilMostWitnessesHaveStoredIt) {
  TestCluster cluster(1);
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  cluster.nodes["s0r0"].syncs_witness = cluster.nodes["s0r1"].syncs_witness = false;
  cluster.Run(5s);
  EXPECT_THAT(cluster.Retained(), IsEmpty());
  EXPECT_EQ(cluster.nodes["s0r2"].known.stamp.published, 0U);
  EXPECT_THAT(cluster.GetStatus().recovery.awaited, ElementsAre("s0r0", "s0r1"));
  cluster.nodes["s0r1"].syncs_witness = true;
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Publication, IsNotConfirmedUntilTwoReplicasHaveStoredTheOutcome) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  cluster.RunUntil([&] { return !cluster.Retained().empty(); });
  cluster.nodes["s1r0"].stores_catalog = cluster.nodes["s1r1"].stores_catalog = false;
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnknownOutcome, ""));
  cluster.nodes["s1r1"].stores_catalog = true;
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Publication, AcknowledgementsLapseWhenTheirNodesRestart) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  for (const char* name : {"s0r0", "s0r1"}) {
    cluster.Wipe(name);
    cluster.nodes[name].stalled = true;
  }
  cluster.Run(20s);
  EXPECT_THAT(cluster.Retained(), IsEmpty());
}

TEST(Publication, ParksAThirdCopyBeforeCommittingUntilTheOwnerHasIt) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.nodes["s0r2"].running = false;
  const Time start = cluster.now;
  while (cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, false})->phase < DraftPhase::kWarming &&
         cluster.now - start < 1min) {
  }
  EXPECT_LT(cluster.now - start, 2 * kHeartbeatHold + 500ms);
  ASSERT_THAT(cluster.Commit(draft), IsVersion(1));
  EXPECT_LT(cluster.now - start, kNodeLease + 500ms) << "the silent node may still have readers";
  EXPECT_THAT(cluster.Saved().Current()->holders[0], ElementsAre("s0r0", "s0r1", "s0r2", "s1r2"));
  EXPECT_TRUE(cluster.Holds("s1r2", 1, 0));
  EXPECT_EQ(cluster.GetStatus().under_replicated, 1U);

  cluster.nodes["s0r2"].stalled = true;
  cluster.Restart("s0r2");
  cluster.Run(5s);
  EXPECT_TRUE(cluster.Holds("s1r2", 1, 0));
  cluster.nodes["s0r2"].stalled = false;
  cluster.Run(1s);
  EXPECT_FALSE(cluster.Holds("s1r2", 1, 0));
  EXPECT_EQ(cluster.GetStatus().under_replicated, 0U);
}

TEST(Publication, AReplicaThatIsKnownToBeDownCostsNoWaitAndItsStandInGetsTheRows) {
  TestCluster cluster;
  ASSERT_TRUE(cluster.CallOnce(kInit, Init{.from_one = true}).ok());
  cluster.Run(5s);
  cluster.nodes["s0r2"].running = false;
  cluster.Run(3s);
  const Time start = cluster.now;
  const auto open = cluster.Call<DraftStatus>(kBeginDraft, Replace("one"));
  ASSERT_THAT(open->targets[0], SizeIs(4));
  EXPECT_FALSE(open->targets[0][2].live);
  EXPECT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  EXPECT_LT(cluster.now - start, 500ms);
}

TEST(Publication, WaitsForASlowLiveReplicaButNotForEver) {
  TestCluster cluster;
  cluster.nodes["s0r1"].stalled = true;
  const Time start = cluster.now;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  EXPECT_GE(cluster.now - start, 3s);
  EXPECT_THAT(cluster.Saved().Current()->holders[0], SizeIs(4));
}

TEST(Publication, RollbacksDoNotWaitForALongRepairAndStayWithTheNodeThatIsMakingIt) {
  for (const bool by_stand_in : {false, true}) {
    TestCluster cluster;
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    FakeNode& repairer = by_stand_in ? cluster.AddNode("spare") : cluster.nodes["s0r2"];
    repairer.stalled = repairer.repairing = true;
    cluster.nodes["s0r2"].running = !by_stand_in;
    cluster.Run(5s);
    for (uint64_t number = 2; number < 5; ++number) {
      const Time start = cluster.now;
      ASSERT_THAT(cluster.Publish(TestCluster::Rollback(Cat("back", number), number - 1)), IsVersion(number));
      EXPECT_LT(cluster.now - start, 500ms);
      const std::vector<std::string> holders = cluster.Saved().Current()->holders[0];
      EXPECT_THAT(holders, SizeIs(by_stand_in ? 4 : 3));
      EXPECT_EQ(holders.back(), repairer.description.info.name);
      cluster.AddNode(Cat("another", number));
      cluster.Run(1s);
    }
  }
}

TEST(Publication, APublishOfAWholeTableWaitsForAStandInThatIsFetchingTheOthers) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one", {"a", "b"})), IsVersion(1));
  FakeNode& spare = cluster.AddNode("spare");
  spare.stalled = spare.repairing = true;
  cluster.nodes["s0r2"].running = false;
  cluster.Run(5s);
  const DraftRef draft = *cluster.Write(Replace("two"));
  cluster.Send(kCommitDraft, CommitDraft{draft});
  cluster.Run(20s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1));
  spare.stalled = false;
  ASSERT_THAT(cluster.Commit(draft), IsVersion(2));
  EXPECT_TRUE(cluster.Holds("spare", 2, 0));
}

TEST(Publication, TimeWithoutProofDoesNotCountAgainstTheThirdCopy) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& spare = cluster.AddNode("spare");
  spare.stalled = true;
  cluster.Run(1s);
  const DraftRef draft = *cluster.Write(Replace("two"));
  cluster.nodes["s0r2"].running = false;
  cluster.Send(kCommitDraft, CommitDraft{draft, true});
  cluster.Run(5s);

  cluster.nodes["s0r1"].running = false;
  cluster.Run(40s);
  cluster.Restart("s0r1");
  cluster.Run(10s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1));

  spare.stalled = false;
  ASSERT_THAT(cluster.Commit(draft), IsVersion(2));
  EXPECT_TRUE(cluster.Holds("spare", 2, 0));
}

TEST(Publication, SettlesForTwoCopiesWhenThereIsNowhereToPark) {
  TestCluster cluster(1);
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.nodes["s0r2"].running = false;
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Publication, FailsWithOneReplicaOfAShardAndLeavesNoGapInTheNumbers) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.nodes["s0r1"].running = cluster.nodes["s0r2"].running = false;
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnavailable, "shard 0 has 1 durable replicas"));
  EXPECT_THAT(cluster.Publish(Replace("two")), FailsWith(Code::kUnavailable, "shard 0 has 1 live replicas"));
  cluster.Restart("s0r1");
  cluster.Run(1s);
  EXPECT_THAT(cluster.nodes["s0r1"].copies, IsEmpty());
  EXPECT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
}

TEST(Publication, ANumberThatWasTakenIsNeverGivenAgain) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.RunUntilProposed(draft);
  ASSERT_EQ(cluster.Call<DraftStatus>(kCancelDraft, draft)->phase, DraftPhase::kAborted);
  EXPECT_THAT(cluster.Publish(Replace("one")), IsVersion(2));
}

TEST(Publication, AHopelessCommitFailsThoughNoLeaderLastsForLong) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.nodes["s0r1"].running = cluster.nodes["s0r2"].running = false;
  cluster.Send(kCommitDraft, CommitDraft{draft, true});
  for (int leader = 0; leader < 4; ++leader) {
    cluster.Run(7s);
    cluster.Elect();
  }
  EXPECT_THAT(cluster.Saved().drafts, IsEmpty());
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kUnavailable, "shard 0 has 1 durable replicas"));
}

TEST(Publication, ShortOutagesDuringALongSealDoNotAddUp) {
  TestCluster cluster;
  const DraftRef draft = *cluster.Write(Replace("one"));
  cluster.nodes["s1r0"].stalled = cluster.nodes["s1r1"].stalled = true;
  cluster.Send(kCommitDraft, CommitDraft{draft, true});
  for (int outage = 0; outage < 3; ++outage) {
    cluster.nodes["s0r1"].running = cluster.nodes["s0r2"].running = false;
    cluster.Run(8s);
    cluster.Restart("s0r1");
    cluster.Restart("s0r2");
    cluster.Run(1s);
  }
  cluster.nodes["s1r0"].stalled = cluster.nodes["s1r1"].stalled = false;
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Publication, AMemoryShortfallIsRefusedBeforeAnyRowIsSent) {
  TestCluster cluster;
  cluster.nodes["s1r0"].refusal = cluster.nodes["s1r1"].refusal = {Code::kNoSpace, "short by 7 MB"};
  EXPECT_THAT(cluster.Write(Replace("one")), FailsWith(Code::kNoSpace, "s1r1: short by 7 MB"));
  cluster.nodes["s1r0"].running = false;
  cluster.Run(5s);
  EXPECT_THAT(cluster.Write(Replace("one")), FailsWith(Code::kNoSpace, "s1r1: short by 7 MB"));
}

TEST(Publication, OneReplicaThatIsShortOfMemoryIsLeftBehindAndItsCopyParked) {
  TestCluster cluster(1);
  cluster.AddNode("spare");
  cluster.Run(1s);
  cluster.nodes["s0r1"].refusal = {Code::kNoSpace, "short by 7 MB"};
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  EXPECT_TRUE(cluster.Holds("spare", 1, 0));
}

TEST(Publication, ADrainingReplicaCountsUntilItsSpareHasTheRowsUnlessTheyShareAMachine) {
  for (const auto& [machine, slow_node, publishes] :
       {std::tuple("spare", "spare", true), std::tuple("s0r0", "spare", true),
        std::tuple("spare", "s0r2", true), std::tuple("s0r0", "s0r2", false)}) {
    TestCluster cluster(1);
    ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
    cluster.AddNode("spare").description.machine = machine;
    FakeNode& slow = cluster.nodes[slow_node];
    slow.stalled = slow.repairing = true;
    cluster.Run(1s);
    ASSERT_TRUE(cluster.Call<Empty>(kChangeNode, ChangeNode{"s0r0", NodeAction::kDrain}).ok());
    cluster.nodes["s0r1"].running = false;
    cluster.Run(3s);
    EXPECT_EQ(cluster.Publish(Patch("two", "a")).ok(), publishes) << machine << ' ' << slow_node;
  }
}

TEST(Publication, ARefusalForWantOfWitnessesNamesTheirDisksFailures) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (const char* name : {"s0r0", "s0r1"}) {
    cluster.nodes[name].syncs_witness = false;
    cluster.nodes[name].refusal = {Code::kIoError, "cannot sync"};
  }
  EXPECT_THAT(cluster.Write(Replace("two")), FailsWith(Code::kUnavailable, "s0r1: cannot sync"));
}

TEST(Publication, ReplicasThatBuildDifferentRowsAbortTheDraft) {
  TestCluster cluster;
  cluster.nodes["s0r1"].checksum_error = 1;
  EXPECT_THAT(cluster.Publish(Replace("one")), FailsWith(Code::kCorrupt, "different rows"));
}

TEST(Publication, AnInheritedTableThatHasChangedOnEveryReplicaAbortsTheDraft) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  for (auto& [name, node] : cluster.nodes) node.checksum_error = 1;
  EXPECT_THAT(cluster.Publish(Replace("two", {"b"})), FailsWith(Code::kCorrupt, "table a"));
}

TEST(Publication, ARetryNeverAppliesTwiceEvenLongAfterwards) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("first")), IsVersion(1));
  for (int i = 2; i <= 60; ++i) ASSERT_THAT(cluster.Publish(Replace(Cat(i))), IsVersion(i));
  EXPECT_THAT(cluster.Publish(Replace("first")), IsVersion(1));
  EXPECT_THAT(cluster.Publish(Replace("first", {"b"})), FailsWith(Code::kConflict, "different input"));
  EXPECT_EQ(cluster.Saved().stamp.published, 60U);
}

TEST(Publication, ACancelAtAnyMomentIsEitherFinalOrTooLate) {
  std::set<DraftPhase> seen;
  for (int steps = 0; steps < 12; ++steps) {
    TestCluster cluster;
    const DraftRef draft = *cluster.Write(Replace("one"));
    cluster.Send(kCommitDraft, CommitDraft{draft, true});
    cluster.Run(steps * 10ms);
    const DraftPhase phase = cluster.Call<DraftStatus>(kCancelDraft, draft)->phase;
    seen.insert(phase);
    cluster.etcd.Restore({});
    cluster.Elect();
    const bool published = phase == DraftPhase::kPublished;
    EXPECT_EQ(cluster.Commit(draft).ok(), published);
    EXPECT_EQ(cluster.nodes["s0r0"].copies.size(), published ? 1U : 0U);
  }
  EXPECT_THAT(seen, ElementsAre(DraftPhase::kPublished, DraftPhase::kAborted));
}

TEST(Publication, AMissingPartIsNamedAndCanStillBeAdded) {
  TestCluster cluster;
  BeginDraft request = Replace("ranks");
  request.parts = 3;
  ASSERT_TRUE(cluster.Call<DraftStatus>(kBeginDraft, request).ok());
  const DraftRef by_key{{}, "ranks"};
  const Revision before = cluster.Saved().stamp.revision;
  for (const uint32_t part : {0, 2})
    ASSERT_TRUE(cluster.Call<DraftStatus>(kFinishPart, FinishPart{by_key, part, {}}).ok());
  EXPECT_EQ(cluster.Saved().stamp.revision, before) << "parts are no news to the nodes";
  cluster.Elect();
  EXPECT_THAT(cluster.Commit(by_key), FailsWith(Code::kInvalidArgument, "missing part 1 "));
  EXPECT_THAT(cluster.Call<DraftStatus>(kFinishPart, FinishPart{by_key, 3, {}}),
              FailsWith(Code::kInvalidArgument, "no part 3"));
  ASSERT_TRUE(cluster.Call<DraftStatus>(kFinishPart, FinishPart{by_key, 1, {}}).ok());
  EXPECT_THAT(cluster.Commit(by_key), IsVersion(1));
}

TEST(Publication, AnAbandonedDraftBlocksNobodyAndIsReclaimed) {
  TestCluster cluster;
  const DraftRef other_table = *cluster.Write(Replace("dead", {"b"}));
  ASSERT_TRUE(cluster.Write(Replace("dead too")).ok());
  EXPECT_THAT(cluster.Publish(Replace("alive")), IsVersion(1));
  cluster.Run(kDefaultIdleTimeout);
  EXPECT_THAT(cluster.Saved().drafts, IsEmpty());
  EXPECT_THAT(cluster.Commit(other_table), FailsWith(Code::kCancelled, "abandoned"));
}

TEST(Publication, PublishersOfDifferentTablesCommitTogetherAndKeepEachOthersRows) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one", {"a", "b"})), IsVersion(1));
  const DraftRef a = *cluster.Write(Patch("a", "a"));
  const DraftRef b = *cluster.Write(Replace("b", {"b"}));
  cluster.Send(kCommitDraft, CommitDraft{a, true});
  EXPECT_THAT(cluster.Commit(b), IsVersion(3));
  EXPECT_THAT(cluster.Commit(a), IsVersion(2));
  const Catalog catalog = cluster.Saved();
  EXPECT_EQ(catalog.Current()->tables[0].digest.checksum, a.id.high);
  EXPECT_EQ(catalog.Current()->tables[1].digest.checksum, b.id.high);
  EXPECT_FALSE(cluster.nodes["s0r0"].copies.contains({b.id, 0})) << "the first candidate is reclaimed";
}

TEST(Publication, OfTwoDraftsWithOneBaseAndTableTheFirstToCommitWins) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  BeginDraft delta = Patch("first", "a");
  delta.base = 1;
  const DraftRef first = *cluster.Write(delta);
  delta.key = "second";
  const DraftRef second = *cluster.Write(delta);
  cluster.Send(kCommitDraft, CommitDraft{first, true});
  EXPECT_THAT(cluster.Commit(second), FailsWith(Code::kConflict, "changed by version 2"));
  EXPECT_THAT(cluster.Commit(first), IsVersion(2));
}

TEST(Publication, ANamedBaseGuardsTheTablesThatAreTouched) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one", {"a", "b"})), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Patch("two", "a")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("three")), IsVersion(3));
  const auto on_base = [&](const std::string& table, uint64_t base) {
    BeginDraft request = Patch(Cat(table, base), table);
    request.base = base;
    return cluster.Publish(request);
  };
  EXPECT_THAT(on_base("a", 1), FailsWith(Code::kConflict, "changed by version 2"));
  EXPECT_THAT(on_base("a", 9), FailsWith(Code::kConflict, "does not exist"));
  EXPECT_THAT(on_base("b", 1), IsVersion(4));
  ASSERT_THAT(cluster.Publish(TestCluster::Rollback("five", 3)), IsVersion(5));
  EXPECT_THAT(on_base("b", 4), FailsWith(Code::kConflict, "changed by version 5"));
  EXPECT_THAT(on_base("a", 2), IsVersion(6));
}

TEST(Publication, ARebalancePassesOverSendersThatFailAndEndsIfAllDo) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  const Status cut_off(Code::kUnavailable, "cut off");
  cluster.nodes["s0r0"].send_failure = cluster.nodes["s0r1"].send_failure = cut_off;
  EXPECT_THAT(cluster.Publish(TestCluster::Rebalance("two")), IsVersion(2));
  cluster.nodes["s0r2"].send_failure = cut_off;
  EXPECT_THAT(cluster.Publish(TestCluster::Rebalance("three")), FailsWith(Code::kUnavailable, "cut off"));
}

TEST(Publication, ADropIsAChangeToItsTableEvenAmongTooManyToRemember) {
  for (const size_t others : {0, 300}) {
    TestCluster cluster(1);
    std::vector<std::string> names = {"a"};
    while (names.size() <= others) names.push_back(Cat('t', names.size()));
    BeginDraft drop = Replace("drop", names);
    for (TableChange& table : drop.tables) table.change = ChangeKind::kDrop;
    names.emplace_back("stays");
    ASSERT_THAT(cluster.Publish(Replace("one", names)), IsVersion(1));
    const DraftRef earlier = *cluster.Write(Replace("earlier"));
    ASSERT_THAT(cluster.Publish(drop), IsVersion(2));
    EXPECT_THAT(cluster.Commit(earlier), FailsWith(Code::kConflict, "dropped"));
    BeginDraft again = Replace("again");
    again.base = 1;
    EXPECT_THAT(cluster.Publish(again), FailsWith(Code::kConflict, "dropped"));
    again.base = 2;
    EXPECT_THAT(cluster.Publish(again), IsVersion(3));
  }
}

TEST(Publication, ADeltaMustMatchItsTable) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  BeginDraft wrong = Patch("two", "a");
  wrong.tables[0].shape->type = ElementType::kFloat16;
  EXPECT_THAT(cluster.Publish(wrong),
              FailsWith(Code::kInvalidArgument, "4 x float16, differs from table a's, 4 x float32"));
  EXPECT_THAT(cluster.Publish(Patch("two", "b")), FailsWith(Code::kUnknownTable, "table b"));
}

TEST(Publication, ADraftThatWouldOutgrowTheCatalogIsRefusedAtItsBeginning) {
  TestCluster cluster(1);
  std::vector<std::string> names;
  while (names.size() < 3000) names.push_back(Cat(std::string(190, 'x'), names.size()));
  const auto begin = [&](int i) { return cluster.Call<DraftStatus>(kBeginDraft, Replace(Cat(i), names)); };
  int open = 0;
  while (open < 20 && begin(open).ok()) ++open;
  EXPECT_EQ(open, 7) << "eight, with their versions and a rollback, take 17.07 MB, which is over 16 MiB";
  EXPECT_THAT(begin(open), FailsWith(Code::kTooLarge, "catalog"));
}

TEST(Publication, ARepeatedBeginDoesNotUndoACancelButANewAttemptMayUseTheKey) {
  TestCluster cluster;
  BeginDraft request = Replace("one");
  request.attempt = {1, 1};
  const DraftRef draft = *cluster.Write(request);
  ASSERT_EQ(cluster.Call<DraftStatus>(kCancelDraft, draft)->phase, DraftPhase::kAborted);
  cluster.Elect();
  EXPECT_THAT(cluster.Write(request), FailsWith(Code::kCancelled, ""));
  request.attempt = {2, 2};
  EXPECT_THAT(cluster.Publish(request), IsVersion(1));
}

TEST(Publication, ACancelledDraftStaysCancelledIfEtcdIsLost) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  // It needs no part, so only the cancel stands in the way of its commit.
  const BeginDraft request{.key = "drop", .tables = {{.name = "a", .change = ChangeKind::kDrop}}, .parts = 0};
  const DraftRef draft = *cluster.Write(request);
  for (auto& [name, node] : cluster.nodes) node.syncs_witness = false;
  EXPECT_FALSE(cluster.Call<DraftStatus>(kCancelDraft, draft).ok());
  for (auto& [name, node] : cluster.nodes) node.syncs_witness = true;
  ASSERT_EQ(cluster.Call<DraftStatus>(kCancelDraft, draft)->phase, DraftPhase::kAborted);
  cluster.etcd.Restore({});
  cluster.Elect();
  EXPECT_THAT(cluster.Commit(draft), FailsWith(Code::kCancelled, ""));
}

TEST(Publication, LosingMostOfATableNeedsAFlagWhateverTheWriterEstimated) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  BeginDraft request = Replace("two");
  request.tables[0].upserts = 49;
  EXPECT_THAT(cluster.Write(request), FailsWith(Code::kInvalidArgument, "from 100 rows to 49"));
  cluster.rows_in_next_table = 10;
  request.tables[0].upserts = 50;
  EXPECT_THAT(cluster.Publish(request), FailsWith(Code::kInvalidArgument, "from 100 rows to 10"));
  request.allow_shrink = true;
  EXPECT_THAT(cluster.Publish(request), IsVersion(2));
}

TEST(Publication, WaitsForALiveRouterForABoundedTime) {
  TestCluster cluster;
  cluster.router_version = 0;
  cluster.Run(1s);
  const DraftRef draft = *cluster.Write(Replace("one"));
  EXPECT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, true})->phase, DraftPhase::kWarming);
  cluster.router_version = 1;
  EXPECT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, true})->phase, DraftPhase::kPublished);
  EXPECT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
}

TEST(Publication, ABurstOfOtherOutcomesDoesNotEndTheWaitForARouter) {
  TestCluster cluster(1);
  cluster.router_version = 0;
  cluster.Run(1s);
  const DraftRef draft = *cluster.Write(Replace("one"));
  ASSERT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, false})->number, 1);
  for (int i = 0; i < 55; ++i)
    ASSERT_TRUE(cluster.Call<DraftStatus>(kCancelDraft, *cluster.Write(Replace(Cat(i)))).ok());
  EXPECT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, true})->phase, DraftPhase::kWarming);
  EXPECT_THAT(cluster.Commit(draft), IsVersion(1));
}

TEST(Publication, HoldsAVersionBackUntilALargeCacheIsFilledOrForABoundedTime) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  cluster.router_version = cluster.router_filled = 1;
  const HeartbeatReply& told = cluster.nodes.at("s1r2").last_reply;
  for (const uint64_t number : {2, 3}) {
    const DraftRef draft = *cluster.Write(Replace(Cat("key ", number)));
    EXPECT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, false})->number, number);
    cluster.Run(5s);
    EXPECT_EQ(told.hold_after, number - 1);
    EXPECT_LT(told.overdue, number);
    cluster.router_filled = 2;
    cluster.Run(number == 2 ? 100ms : 5s);
    EXPECT_EQ(told.hold_after, number);
  }
}

TEST(Publication, WaitsUntilEveryLiveNodeRequiresTheVersion) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& node = cluster.nodes.at("s1r2");
  node.is_in_grace = true;
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  EXPECT_EQ(node.last_reply.overdue, 2);

  node.is_in_grace = false;
  node.stores_catalog = false;
  ASSERT_THAT(cluster.Publish(Replace("three")), IsVersion(3));
  EXPECT_EQ(node.last_reply.overdue, 3);
}

TEST(Publication, LaterVersionsDoNotKeepAnEarlierOneFromBecomingOverdue) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  FakeNode& node = cluster.nodes.at("s1r2");
  node.is_in_grace = true;
  for (uint64_t number = 2; number < 10; ++number) {
    const DraftRef draft = *cluster.Write(Replace(Cat("key ", number)));
    ASSERT_EQ(cluster.Call<DraftStatus>(kCommitDraft, CommitDraft{draft, false})->number, number);
    cluster.Run(1s);
  }
  EXPECT_GE(node.last_reply.overdue, 2);
}

TEST(Publication, NodesTakeACatalogInTurnsOnlyWhileTheClusterIsBeingRead) {
  TestCluster cluster(/*shards=*/20);
  const auto most_told_at_once = [&](const std::string& key) {
    const uint64_t number = cluster.Saved().next_number;
    const auto told = [&] {
      return std::ranges::count_if(
          cluster.nodes, [&](const auto& node) { return node.second.known.stamp.published == number; });
    };
    cluster.RunUntilProposed(*cluster.Write(Replace(key)));
    int64_t before = told();
    int64_t most = before;
    cluster.RunUntil([&] {
      const int64_t now = told();
      most = std::max(most, now - std::exchange(before, now));
      return now == 60;
    });
    EXPECT_EQ(told(), 60);
    return most;
  };
  EXPECT_GT(most_told_at_once("one"), 45);
  cluster.nodes.at("s3r1").clients = 1;
  EXPECT_LT(most_told_at_once("two"), 15);
}

TEST(Publication, NodesAreSparedTheProposalAndHearOfARetirementInTurn) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("one")), IsVersion(1));
  ASSERT_THAT(cluster.Publish(Replace("two")), IsVersion(2));
  cluster.RunUntilProposed(*cluster.Write(Replace("three")));
  const auto count_nodes = [&](auto of_catalog) {
    return std::ranges::count_if(cluster.nodes,
                                 [&](const auto& node) { return of_catalog(node.second.known); });
  };
  EXPECT_LT(count_nodes([](const Catalog& known) { return known.stamp.proposed == 3; }), 6);

  cluster.RunUntil([&] { return cluster.Saved().FindVersion(1) == nullptr; });
  const auto has_retired = [](const Catalog& known) { return known.FindVersion(1) == nullptr; };
  EXPECT_LT(count_nodes(has_retired), 6);
  cluster.Run(kHeartbeatHold + 100ms);
  EXPECT_EQ(count_nodes(has_retired), 6);
}

TEST(Retention, ARebalanceDoesNotUseUpTheWayBack) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(Replace("good")), IsVersion(1));
  const Digest good = cluster.Saved().Current()->tables[0].digest;
  ASSERT_THAT(cluster.Publish(Replace("bad")), IsVersion(2));
  ASSERT_THAT(cluster.Publish(TestCluster::Rebalance("maintenance")), IsVersion(3));
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 2, 3));
  cluster.Run(11s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(1, 3));
  ASSERT_THAT(cluster.Publish(TestCluster::Rollback("back", 1)), IsVersion(4));
  EXPECT_EQ(cluster.Saved().Current()->tables[0].digest, good);
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("forth", 2)), IsVersion(5))
      << "version 3 has its content";
  EXPECT_THAT(cluster.Publish(TestCluster::Rollback("no", 9)), FailsWith(Code::kNotFound, "does not exist"));
}

TEST(Retention, AnOpenRollbackPinsItsSource) {
  TestCluster cluster;
  for (int i = 1; i <= 3; ++i) ASSERT_THAT(cluster.Publish(Replace(Cat(i))), IsVersion(i));
  const DraftRef rollback = *cluster.Write(TestCluster::Rollback("back", 1));
  cluster.Run(20s);
  EXPECT_THAT(cluster.Commit(rollback), IsVersion(4));
}

TEST(Retention, TwoHundredQuickDeltasLevelOff) {
  TestCluster cluster(1);
  ASSERT_THAT(cluster.Publish(Replace("full")), IsVersion(1));
  size_t most_retained = 0;
  for (int i = 1; i <= 200; ++i) {
    const DraftRef draft = *cluster.Write(Patch(Cat(i), "a"));
    ASSERT_TRUE(i % 10 == 0 ? cluster.Call<DraftStatus>(kCancelDraft, draft).ok()
                            : cluster.Commit(draft).ok());
    most_retained = std::max(most_retained, cluster.Retained().size());
  }
  EXPECT_LT(most_retained, 25U);
  cluster.Run(11s);
  EXPECT_THAT(cluster.Retained(), ElementsAre(180, 181));
  EXPECT_THAT(cluster.nodes["s0r0"].copies, SizeIs(2));
  EXPECT_THAT(cluster.Saved().discarded.runs, SizeIs(2));
}

}  // namespace
}  // namespace sheaf
