// When a node may answer without a mark, and whose catalog it believes.
#include "protocol/leader_notice.h"
#include "protocol/node_place.h"
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

// All three nodes are witnesses. Their leader has gone, and can be switched on again.
class NodeLeaseTest : public NodeTest {
 protected:
  void SetUp() override {
    options_.scrub_interval = 1min;
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      if (!leads_) return reply(Status(Code::kNotLeader, "no leader"));
      const Heartbeat heartbeat = *Decode<Heartbeat>(request);
      disks_[heartbeat.node.info.name] = heartbeat.witness.synced.disk;
      leased_[heartbeat.node.info.name] = heartbeat.leased;
      failing_[heartbeat.node.info.name] = heartbeat.witness.failing;
      catching_up_[heartbeat.node.info.name] = heartbeat.catching_up;
      HeartbeatReply answer = answer_;
      if (heartbeat.known != catalog().stamp) answer.catalog = Encode(catalog());
      reply(Encode(answer));
    });
    catalog().lineage.branches = {{.ballot = {1, 0}}};
    StartNodes();
    for (const NodeInfo& info : infos_) catalog().witnesses.push_back({info.name, disks_[info.name]});
    Publish(ChangeKind::kReplace, CountingRows(10, 100));
    LoseLeader();
    ASSERT_EQ(CountUnmarked(), 3);
  }

  Catalog& catalog() { return control_.catalog; }

  void Lead() {
    leads_ = true;
    simulator_.RunFor(kAmpleTime);
  }

  void LoseLeader() {
    leads_ = false;
    simulator_.RunFor(kAmpleTime);
  }

  int64_t CountUnmarked() const {
    return std::ranges::count_if(
        nodes_, [](const auto& node) { return node->running() && !MayBeStale(node->health()); });
  }

  // The witnesses store a save, and never hear that it came into force.
  void LoseLeaderWhileSaving(const std::function<void(Catalog&)>& edit) {
    Catalog save = catalog();
    ++save.stamp.revision.sequence;
    edit(save);
    answer_.to_witness = Encode(save);
    Lead();
    LoseLeader();
  }

  // Of a copy of c's disk at another address, which has accepted the loss of the others.
  Catalog Rehearsed() {
    Catalog copy = catalog();
    copy.lineage.Succeed(copy.stamp);
    copy.lineage.branches.push_back({copy.stamp, {5, 0}, copy.next_serial, copy.next_serial});
    copy.stamp.revision.epoch = 5;
    copy.witnesses = {{"c", disks_["c"]}};
    copy.members.at("c").node.info.address = "elsewhere";
    return copy;
  }

  bool TakesFromCaller(const Catalog& offered) {
    EXPECT_TRUE(Call(0, kCompareCatalogs, Encode(CatalogNews{offered.stamp, Encode(offered)})).ok());
    return nodes_[0]->catalogs().known().stamp == offered.stamp;
  }

  bool leads_ = true;
  HeartbeatReply answer_{.session = 1, .promise = Ballot{1, 0}, .vouches = true};
  std::map<std::string, Uid> disks_;
  std::map<std::string, bool> failing_;
  std::map<std::string, bool> catching_up_;
  std::map<std::string, LeasedVersions> leased_;
};

TEST_F(NodeLeaseTest, WitnessesThatHaveStoredTheirOwnReplacementVouchNoMore) {
  LoseLeaderWhileSaving([&](Catalog& save) { save.incoming = {{"c", disks_["c"]}}; });
  EXPECT_EQ(CountUnmarked(), 0);
  Restart(0);
  EXPECT_EQ(nodes_[0]->agent().Ready().ToString(), "ok");
}

TEST_F(NodeLeaseTest, NorDoThoseThatCrashedWithARemovalOnlyInTheirRecords) {
  LoseLeaderWhileSaving([](Catalog& save) { save.removals = {{4, 4}}; });
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  for (const size_t node : {0, 1, 2}) Restart(node);
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, BesideALeaderTheyStillVouchForANodeThatHasLostIt) {
  network_.Cut("a", "test");
  Catalog save = catalog();
  ++save.stamp.revision.sequence;
  save.removals = {{4, 4}};
  answer_.to_witness = Encode(save);
  Lead();
  EXPECT_EQ(CountUnmarked(), 3);
}

TEST_F(NodeLeaseTest, ANodeThatIsNotListedHasNoLease) {
  options_.self.info = {"d", "host-d"};
  SimNode unlisted(simulator_, network_, options_, [](const Catalog&) {});
  unlisted.Start();
  Lead();
  ASSERT_EQ(unlisted.agent().catalog().stamp, catalog().stamp);
  EXPECT_TRUE(MayBeStale(unlisted.health()));
}

TEST_F(NodeLeaseTest, AWitnessTellsTheLeaderWhichProcessItVouchesFor) {
  network_.Cut("a", "test");
  Lead();
  EXPECT_THAT(leased_["b"], testing::Contains(testing::Key(PlaceOf({.info = infos_[0]}))));
}

TEST_F(NodeLeaseTest, AWitnessThatHasMovedIsCatchingUpUntilASaveListsItThere) {
  nodes_[0]->Kill(/*power_cut=*/false);
  nodes_[0]->set_address("elsewhere");
  nodes_[0]->Start();
  Lead();
  EXPECT_TRUE(catching_up_["a"]);
  catalog().members.at("a").node.info.address = "elsewhere";
  ++catalog().stamp.revision.sequence;
  Lead();
  EXPECT_FALSE(catching_up_["a"]);
}

TEST_F(NodeLeaseTest, OneThatIsListedElsewhereHasNoVoteOfItsOwn) {
  catalog().members.at("a").node.info.address = "elsewhere";
  ++catalog().stamp.revision.sequence;
  Lead();
  nodes_[2]->Kill(/*power_cut=*/false);
  LoseLeader();
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, NorHasOneThatIsListedAtItsAddressOnAnotherMachine) {
  catalog().members.at("a").node.machine = "another";
  ++catalog().stamp.revision.sequence;
  Lead();
  nodes_[2]->Kill(/*power_cut=*/false);
  LoseLeader();
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, AWitnesssWordIsAsOldAsTheQuestion) {
  const Result<Bytes> word = Call(1, kCompareCatalogs, Encode(CatalogNews{catalog().stamp}));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  std::optional<Time> asked_at;
  network_.Listen("host-b", life_, [&](uint16_t, const Bytes&, const ReplyTask& reply) {
    if (std::exchange(asked_at, asked_at.value_or(simulator_.now()))) return;
    simulator_.After(life_, kCompareTimeout - 100ms, [&word, reply] { reply(word); });
  });
  while (!asked_at) simulator_.RunFor(1ms);
  simulator_.RunFor(kAnswerLasts - 100ms);
  EXPECT_EQ(CountUnmarked(), 1);
  simulator_.RunFor(100ms);
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, ASaveThatChangesNoAnswerMarksNone) {
  LoseLeaderWhileSaving([](Catalog& save) { save.keep_versions = 9; });
  EXPECT_EQ(CountUnmarked(), 3);
}

TEST_F(NodeLeaseTest, EmptyDisksAtTheWitnessesAddressesGiveNoLease) {
  for (const size_t node : {1, 2}) WipeAndStart(node);
  simulator_.RunFor(kAmpleTime);
  ASSERT_EQ(nodes_[2]->agent().catalog().stamp, catalog().stamp);
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, NorDoesOneExcuseAWitnessThatHasRestartedAndMayHaveAnOldDisk) {
  WipeAndStart(2);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(CountUnmarked(), 3);
  Restart(1);
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, NodesThatALeaderRefusesServeOnlyWithAMark) {
  answer_ = {.refusal = {kOtherCluster, "another cluster"}};
  Lead();
  EXPECT_EQ(CountUnmarked(), 0);
  EXPECT_TRUE(Call(0, kGetView, Encode(GetViewRequest())).ok());
}

TEST_F(NodeLeaseTest, TheyGiveNoLeaseToAPeerThatTheLeaderHasNotReached) {
  network_.Cut("a", "test");
  answer_ = {.refusal = {kOtherCluster, "another cluster"}};
  Lead();
  EXPECT_TRUE(MayBeStale(nodes_[0]->health()));
}

TEST_F(NodeLeaseTest, OneThatIsRefusedLosesItsLeaseAtOnceAndTakesNoneFromItsPeers) {
  Lead();
  for (const char* name : {"b", "c"}) network_.Cut(name, "test");
  answer_ = {.refusal = {kOtherCluster, "another cluster"}};
  simulator_.RunFor(kHeartbeatHold);
  EXPECT_TRUE(MayBeStale(nodes_[0]->health()));
  Lead();
  EXPECT_TRUE(MayBeStale(nodes_[0]->health()));
  EXPECT_EQ(CountUnmarked(), 2);
}

TEST_F(NodeLeaseTest, NodesThatWereLeftOutOfARestoreGiveWayToIt) {
  const ClusterId heir{.founding = {2, 2}, .ancestors = {catalog().stamp.cluster}};
  for (const auto& node : nodes_) node->MeetOtherCluster("host-a", heir);
  simulator_.RunFor(kNodeLease);
  EXPECT_EQ(CountUnmarked(), 0);
  EXPECT_TRUE(Call(2, kGetView, Encode(GetViewRequest())).ok());
  nodes_[2]->MeetOtherCluster("nobody", heir);
  simulator_.RunFor(kNodeLease);
  EXPECT_FALSE(Call(2, kGetView, Encode(GetViewRequest())).ok());
  Lead();
  LoseLeader();
  EXPECT_EQ(CountUnmarked(), 3);
}

// A router that has outlived the cluster needs no view to call it.
TEST_F(NodeLeaseTest, OneWhoseHeirHasASeedAndTheLeaderGivesNoRows) {
  const ClusterId heir{.founding = {2, 2}, .ancestors = {catalog().stamp.cluster}};
  const Uid version = catalog().versions.back().manifest.identity;
  const std::string row = Read(2, version);
  nodes_[2]->MeetOtherCluster("host-a", heir);
  EXPECT_EQ(Read(2, version), row);
  nodes_[2]->MeetOtherCluster("nobody", heir);
  EXPECT_EQ(Read(2, version), kRefused);
  Lead();
  EXPECT_EQ(Read(2, version), row);
  EXPECT_NE(row, kRefused);
}

TEST_F(NodeLeaseTest, ANodeIsNotASeedThatAgreesWithItself) {
  for (const size_t node : {0, 1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  network_.Listen("host-a", life_, [this](uint16_t type, const Bytes& request, const ReplyTask& reply) {
    network_.Call(life_, "host-c", type, request, kAmpleTime, reply);
  });
  answer_ = {.refusal = {kOtherCluster, "another cluster"}};
  nodes_[2]->Start();
  Lead();
  EXPECT_FALSE(Call(2, kGetView, Encode(GetViewRequest())).ok());
}

TEST_F(NodeLeaseTest, ALeaseEndsThoughTheAgentIsStalled) {
  nodes_[0]->life().paused_until = simulator_.now() + kAmpleTime;
  simulator_.RunFor(kNodeLease);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeLeaseTest, PeersDoNotLengthenTheLeaseOfANodeThatCannotShowWhatItKnows) {
  Lead();
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[0]->Hang(Lane::kCatalog, 2 * kAmpleTime);
  control_.Publish();
  TellAll();
  simulator_.RunFor(kNodeLease);
  leads_ = false;
  constexpr Duration kUntilPeersAreAsked = 2280ms;
  simulator_.RunFor(kUntilPeersAreAsked);
  ASSERT_TRUE(Call(0, kCompareCatalogs, Encode(control_.News())).ok());  // It declares its health anew.
  nodes_[0]->life().paused_until = simulator_.now() + kAmpleTime;
  simulator_.RunFor(kNodeLease - kUntilPeersAreAsked);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeLeaseTest, WitnessesThatWereFrozenVouchOnlyOnceTheyHaveHeardFromAll) {
  for (const size_t node : {1, 2}) nodes_[node]->life().paused_until = simulator_.now() + kAmpleTime;
  nodes_[0]->Kill(/*power_cut=*/false);
  for (Duration time{}; time < 2 * kAmpleTime; time += 50ms) {
    ASSERT_TRUE(time < kNodeLease || CountUnmarked() == 0);
    simulator_.RunFor(50ms);
  }
  Restart(0);
  EXPECT_EQ(CountUnmarked(), 3);
}

TEST_F(NodeLeaseTest, ALeaseEndsWhileTheMachineIsSuspended) {
  Lead();
  network_.Cut("a", "*");
  network_.Cut("*", "a");
  nodes_[0]->AddSuspension(kNodeLease);
  simulator_.RunFor(1s);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeLeaseTest, ALeadersWordCountsOnlyWithItsCatalog) {
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  Lead();
  ASSERT_EQ(CountUnmarked(), 1);
  answer_.catalog = Encode(std::string("damaged"));
  Lead();
  EXPECT_EQ(CountUnmarked(), 0);
}

// One leader finds etcd empty, and hears only a wiped node. The next finds an old backup there.
TEST_F(NodeLeaseTest, ALeaseFromALeaderWithNoClusterDoesNotCoverTheCatalogOfOne) {
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  const Catalog unproven = std::exchange(catalog(), {});
  WipeAndStart(0);
  Lead();
  catalog() = unproven;
  answer_.vouches = false;
  simulator_.RunFor(1s);
  ASSERT_EQ(nodes_[0]->agent().catalog().stamp, unproven.stamp);
  EXPECT_EQ(CountUnmarked(), 0);
  answer_.vouches = true;
  Lead();
  EXPECT_EQ(CountUnmarked(), 1);
}

TEST_F(NodeLeaseTest, NorDoesOneThatArrivesAfterTheCatalog) {
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
    if (Decode<Heartbeat>(request)->known.cluster.empty())
      simulator_.After(life_, 1s, [reply] { reply(Encode(HeartbeatReply{.session = 1, .vouches = true})); });
  });
  WipeAndStart(0);
  simulator_.RunFor(700ms);
  ASSERT_TRUE(TakesFromCaller(catalog()));
  simulator_.RunFor(1s);
  ASSERT_TRUE(nodes_[0]->agent().catalog().members.contains("a"));
  EXPECT_EQ(CountUnmarked(), 0);
}

TEST_F(NodeLeaseTest, AWitnessWhoseWriteHangsSaysThatItIsFailing) {
  nodes_[0]->Hang(Lane::kCatalog, 5 * kAmpleTime / 2);
  answer_.promise = Ballot{2, 0};
  for (const bool failing : {false, true, false}) {
    Lead();
    EXPECT_EQ(failing_["a"], failing);
  }
}

TEST_F(NodeLeaseTest, ASpareCatalogThatIsMissingIsWrittenAfterAStartOrAScrub) {
  Lead();
  for (const bool restarts : {true, false}) {
    ASSERT_TRUE(nodes_[0]->disk().Remove(kSpareCatalogFile).ok());
    restarts ? Restart(0) : simulator_.RunFor(3 * options_.scrub_interval);
    const Result<Catalog> spare = ReadSpareCatalog(nodes_[0]->disk());
    ASSERT_TRUE(spare.ok()) << restarts;
    EXPECT_EQ(spare->stamp, catalog().stamp);
  }
}

TEST_F(NodeLeaseTest, ACommandIsStoredAtOnce) {
  catalog().caller_limits["barred"] = 0;
  ++catalog().command_count;
  TellAll();
  const CatalogKeeper& catalogs = nodes_[0]->catalogs();
  EXPECT_TRUE(catalogs.writing() || catalogs.stored().caller_limits.contains("barred"));
}

TEST_F(NodeLeaseTest, ANodeWithALeaderTakesNoOtherLeadersCatalogFromACaller) {
  Lead();
  Catalog copy = Rehearsed();
  copy.witnesses = {{"c", {9, 9}}};
  EXPECT_FALSE(TakesFromCaller(copy));
}

TEST_F(NodeLeaseTest, NorDoesOneThatHasJustStartedOrWhoseLeaderLacksProof) {
  Catalog copy = Rehearsed();
  copy.witnesses = {{"c", {9, 9}}};
  nodes_[0]->Kill(/*power_cut=*/false);
  nodes_[0]->Start();
  EXPECT_FALSE(TakesFromCaller(copy));
  answer_.vouches = false;
  Lead();
  EXPECT_FALSE(TakesFromCaller(copy));
}

TEST_F(NodeLeaseTest, NorDoesOneThatHearsNobodyIfAMemberHasMoved) {
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  simulator_.RunFor(kAmpleTime);
  Catalog copy = Rehearsed();
  EXPECT_FALSE(TakesFromCaller(copy));
  copy.members = catalog().members;
  EXPECT_TRUE(TakesFromCaller(copy));
}

// Or c has moved, and the loss of a and b was accepted. Marks are right for both.
TEST_F(NodeLeaseTest, WitnessesWithNoLeaderDoNotGiveWayToACopyOfADeadNodeButVouchNoMore) {
  nodes_[2]->Kill(/*power_cut=*/false);
  simulator_.RunFor(kAmpleTime);
  ASSERT_EQ(CountUnmarked(), 2);
  EXPECT_FALSE(TakesFromCaller(Rehearsed()));
  simulator_.RunFor(kNodeLease);
  EXPECT_EQ(CountUnmarked(), 0);
  Lead();
  LoseLeader();
  EXPECT_EQ(CountUnmarked(), 2);
}

TEST_F(NodeLeaseTest, NorDoTheyFollowItsLeader) {
  nodes_[2]->Kill(/*power_cut=*/false);
  simulator_.RunFor(kAmpleTime);
  network_.Listen("copy", life_, [](uint16_t, const Bytes&, const ReplyTask&) { ADD_FAILURE(); });
  Catalog before_the_loss = Rehearsed();
  before_the_loss.witnesses = catalog().witnesses;
  for (const auto& [copy, unmarked] : {std::pair(before_the_loss, 2), std::pair(Rehearsed(), 0)}) {
    ASSERT_TRUE(Call(0, kLeaderNotice, Encode(LeaderNotice{"copy", LocateWitnesses(copy)})).ok());
    simulator_.RunFor(kAmpleTime);
    EXPECT_EQ(CountUnmarked(), unmarked);
  }
}

TEST_F(NodeLeaseTest, AMemberThatHasGoneOverToACopyTakesNoOtherWithIt) {
  nodes_[1]->Kill(/*power_cut=*/false);
  const Bytes news = Encode(CatalogNews{Rehearsed().stamp, Encode(Rehearsed())});
  network_.Listen("host-b", life_, [news](uint16_t, const Bytes&, const ReplyTask& reply) { reply(news); });
  simulator_.RunFor(kAmpleTime);
  for (const size_t node : {0, 2}) EXPECT_EQ(nodes_[node]->catalogs().known().stamp, catalog().stamp);
}

TEST_F(NodeLeaseTest, NorDoesOneThatHearsTheSameDiskElsewhere) {
  EXPECT_FALSE(TakesFromCaller(Rehearsed()));
  Catalog of_the_same_leader = Rehearsed();
  of_the_same_leader.stamp.revision = {catalog().stamp.revision.epoch, catalog().stamp.revision.sequence + 1};
  EXPECT_FALSE(TakesFromCaller(of_the_same_leader));
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(CountUnmarked(), 3);
}

}  // namespace
}  // namespace sheaf::sim
