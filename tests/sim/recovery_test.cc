// Scripted disasters for whole simulated clusters. The random runs cover the timing; these hold the outcomes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shard/restored_folder.h"
#include "sim/publisher.h"
#include "sim/strange_disk.h"

namespace sheaf::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

constexpr Duration kAmpleTime = 30s;

using Names = std::vector<std::string>;

class RecoveryTest : public testing::TestWithParam<uint64_t> {
 protected:
  void TearDown() override {
    world_->checker.Audit();
    EXPECT_EQ(world_->simulator.failure(), "");
  }

  void Found(const Shape& shape) {
    world_.emplace(GetParam(), /*print=*/false, shape);
    publisher_.emplace(*world_, "publisher");
    publisher_->Retire();
    Wait();
    ASSERT_EQ(Publish(), 1);
    Wait();
  }

  void Wait() { world_->simulator.RunFor(kAmpleTime); }

  // The number, or 0 while the publish is still waiting. A later call goes on waiting for the same one.
  uint64_t Publish() {
    if (publisher_->idle() && !std::exchange(waiting_, true)) publisher_->PublishOnce();
    if (!world_->simulator.RunUntil(kAmpleTime, [&] { return publisher_->idle(); })) return 0;
    waiting_ = false;
    EXPECT_EQ(publisher_->outcome().ToString(), "ok");
    return world_->checker.last_confirmed();
  }

  // A publish takes the number that the clock showed a moment ago, and only the numbers after `last` are
  // skipped.
  uint64_t ExpectJumpAfter(uint64_t last) {
    const uint64_t now_ms = world_->nodes.front()->UnixMs();
    const uint64_t number = Publish();
    EXPECT_GT(number, now_ms - (kAmpleTime / 1ms));
    EXPECT_LE(number, world_->nodes.front()->UnixMs());
    EXPECT_THAT(world_->checker.newest().Skipped().runs, ElementsAre(testing::Pair(last + 1, number - 1)));
    return number;
  }

  // Whether a publisher that waits for readers would be told that the last draft is done.
  bool HasReturned() {
    std::optional<bool> returned;
    const DraftRef draft{world_->checker.newest().history.back().draft, ""};
    world_->CallLeader(world_->outside, kGetDraft, Encode(draft), [&](const Result<Bytes>& reply) {
      returned = reply.ok() && Decode<DraftStatus>(*reply)->phase == DraftPhase::kPublished;
    });
    world_->simulator.RunUntil(kAmpleTime, [&] { return returned.has_value(); });
    return returned.value_or(false);
  }

  // Whether the node would give an older version as current when a publish returns.
  bool IsStaleAfterPublish(const SimNode& node) {
    const VersionNews& news = node.agent().read_path().news();
    publisher_->PublishOnce();
    for (Duration time{}; time < kAmpleTime; time += 10ms) {
      world_->simulator.RunFor(10ms);
      if (publisher_->idle() && HasReturned())
        return news.required() < world_->checker.last_confirmed() && !MayBeStale(node.health());
    }
    ADD_FAILURE() << "the publish has not returned";
    return true;
  }

  void CutFromControllers(const std::string& name) {
    for (const auto& controller : world_->controllers) world_->network.Cut(name, controller->name());
  }

  SimNode& Node(const std::string& name) { return **std::ranges::find(world_->nodes, name, &SimNode::name); }
  Names Seated(uint32_t shard) { return world_->checker.newest().replicas[shard]; }

  Names AllBut(const Names& names) {
    Names others;
    for (const auto& node : world_->nodes) {
      if (!Lists(names, node->name())) others.push_back(node->name());
    }
    return others;
  }

  void Kill(const Names& names) {
    for (const std::string& name : names) Node(name).Kill(/*power_cut=*/true);
  }

  void Start(const Names& names) {
    for (const std::string& name : names) Node(name).Start();
  }

  void Destroy(const std::string& name) {
    world_->checker.OnDestroying(Node(name));
    Node(name).Kill(/*power_cut=*/true);
    Node(name).disk().Wipe();
  }

  void ReplaceEtcd(const KvRange& content = {}) {
    for (const auto& controller : world_->controllers) controller->Kill();
    world_->etcd.Restore(content);
    for (const auto& controller : world_->controllers) controller->Start();
  }

  ClusterStatus GetStatus() { return *world_->GetStatus(); }

  Status Decide(const Recover& request) {
    std::optional<Status> outcome;
    world_->CallLeader(world_->outside, kRecover, Encode(request),
                       [&](const Result<Bytes>& reply) { outcome = reply.status(); });
    world_->simulator.RunUntil(kAmpleTime, [&] { return outcome.has_value(); });
    return outcome.value_or(Status(Code::kDeadlineExceeded, "no answer"));
  }

  bool Keeps(const std::string& name, const Uid& version) {
    return Node(name).CopiesOnDisk().contains({version, 0});
  }

  // Version 2 is published without `stale`, and then only they are left, with `etcd`.
  void StrandWith(const Names& stale, const KvRange& etcd) {
    Kill(stale);
    Wait();
    ASSERT_EQ(Publish(), 2);
    Kill(AllBut(stale));
    ReplaceEtcd(etcd);
    Start(stale);
  }

  std::optional<World> world_;
  std::optional<Publisher> publisher_;
  bool waiting_ = false;
};

TEST_P(RecoveryTest, ALeaderWithoutEtcdOrWitnessesCollectsTheShardChecksumsFromTheNodes) {
  Found({.shards = 6, .replicas = 3, .zones = 3});
  const Catalog before = **CatalogStore::Peek(world_->etcd);
  Kill(AllBut({}));
  for (const auto& node : world_->nodes) {
    Catalog own = CommonPart(node->CatalogOnDisk());
    AddChecksums(ChecksumsFor(node->CatalogOnDisk(), node->name()), own);
    ASSERT_EQ(KnownChecksums(own).size(), 1);
    ASSERT_TRUE(WriteCatalogSnapshot(node->disk(), own).ok());
    ASSERT_TRUE(node->disk().Remove(Witness::kFileName).ok());
  }
  ReplaceEtcd();
  Start(AllBut({}));
  Wait();
  const Recover accept{.accept_loss = GetStatus().recovery.awaited};
  ASSERT_EQ(Decide(accept).ToString(), "ok");
  Wait();
  EXPECT_EQ((*CatalogStore::Peek(world_->etcd))->Current()->shard_checksums,
            before.Current()->shard_checksums);
}

TEST_P(RecoveryTest, ReplicasWhoseSeatsWereTakenProveNothingOnceEtcdIsLost) {
  Found({.shards = 1, .replicas = 3, .spares = 2});
  const Names stale = {Seated(0)[0], Seated(0)[1]};
  StrandWith(stale, {});
  EXPECT_EQ(Publish(), 0);
  EXPECT_EQ(GetStatus().recovery.awaited, AllBut(stale));
  Start(AllBut(stale));
  ExpectJumpAfter(2);
}

TEST_P(RecoveryTest, OneOfTwoReplicasAndARestoredEtcdProveNothing) {
  Found({.shards = 1, .replicas = 2, .spares = 1});
  const Names stale = {Seated(0)[0]};
  StrandWith(stale, world_->etcd.Backup());
  EXPECT_EQ(Publish(), 0);
  Start(AllBut(stale));
  ExpectJumpAfter(2);
}

TEST_P(RecoveryTest, AWipedNodeDoesNotVouchForAStaleOne) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  StrandWith({seated[0]}, {});
  Destroy(seated[1]);
  Start({seated[1]});
  EXPECT_EQ(Publish(), 0);
  EXPECT_THAT(Node(seated[0]).agent().catalog().versions, SizeIs(1));
  Start({seated[2]});
  ExpectJumpAfter(2);
}

TEST_P(RecoveryTest, ALeaderThatDiesWithItsZoneIsFollowedByOneWithProofWithinFiveSeconds) {
  Found({.shards = 4, .replicas = 3, .spares = 2, .zones = 3});
  for (const auto& node : world_->nodes) {
    if (node->zone() == "zone0") node->Kill(/*power_cut=*/true);
  }
  const ClusterStatus before = GetStatus();
  (*std::ranges::find(world_->controllers, before.leader, &SimController::name))->Kill();
  const auto is_leading = [](const auto& controller) { return controller->leader() != nullptr; };
  ASSERT_TRUE(world_->simulator.RunUntil(
      kAmpleTime, [&] { return std::ranges::any_of(world_->controllers, is_leading); }));
  EXPECT_TRUE(world_->simulator.RunUntil(
      5s, [&] { return world_->checker.newest().stamp.revision.epoch > before.revision.epoch; }));
  EXPECT_EQ(Publish(), 2);
}

TEST_P(RecoveryTest, WithMostWitnessesGoneReplicationHealsAndPublishesAwaitAnAdministrator) {
  Found({.shards = 1, .replicas = 3, .spares = 1});
  const Names seated = Seated(0);
  const Uid first = world_->checker.newest().Current()->manifest.identity;
  Destroy(seated[0]);
  Destroy(seated[1]);
  Start({seated[1]});
  EXPECT_EQ(Publish(), 0);
  for (const std::string& name : AllBut({seated[0]})) EXPECT_TRUE(Keeps(name, first)) << name;
  EXPECT_EQ(GetStatus().under_replicated, 0);

  const Names awaited = GetStatus().recovery.awaited;
  ASSERT_THAT(awaited, testing::UnorderedElementsAre(seated[0], seated[1]));
  ASSERT_EQ(Decide({.accept_loss = awaited}).ToString(), "ok");
  ExpectJumpAfter(1);
}

TEST_P(RecoveryTest, NodesThatReturnAfterTheirLossWasAcceptedKeepTheirRowsUntilTheirHistoryIsDiscarded) {
  Found({.shards = 1, .replicas = 3, .spares = 2});
  const Names stale = {Seated(0)[0], Seated(0)[1]};
  StrandWith(stale, {});
  const Uid second = world_->checker.newest().Current()->manifest.identity;
  Wait();
  world_->checker.GiveUpVersionsAfter(1);
  ASSERT_EQ(Decide({.accept_loss = AllBut(stale)}).ToString(), "ok");
  const uint64_t resumed = ExpectJumpAfter(1);

  Start(AllBut(stale));
  Wait();
  const std::vector<OtherHistory> histories = GetStatus().recovery.other_histories;
  ASSERT_THAT(histories, SizeIs(1));
  EXPECT_EQ(histories[0].version, 2);
  EXPECT_EQ(histories[0].nodes, AllBut(stale));
  EXPECT_EQ(Publish(), resumed + 1);
  Wait();
  for (const std::string& name : AllBut(stale)) {
    EXPECT_TRUE(Keeps(name, second)) << name;
    EXPECT_THAT(Node(name).agent().Ready().message(), HasSubstr("another history"));
  }

  EXPECT_EQ(Decide({.discard_histories = {"0"}}).code(), Code::kNotFound);
  ASSERT_EQ(Decide({.discard_histories = {histories[0].id}}).ToString(), "ok");
  Wait();
  EXPECT_THAT(GetStatus().recovery.other_histories, IsEmpty());
  for (const std::string& name : AllBut(stale)) {
    EXPECT_FALSE(Keeps(name, second)) << name;
    EXPECT_EQ(Node(name).agent().Ready().ToString(), "ok");
  }
}

TEST_P(RecoveryTest, APublishOutwaitsANamesakeWhoseWitnessesHaveRestarted) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  SimNode& node = Node(seated[0]);
  // The process runs on, out of the controllers' reach, and the node is made again elsewhere.
  SimNode former(world_->simulator, world_->network,
                 {.self = world_->checker.newest().members.at(node.name()).node,
                  .cluster_name = world_->checker.newest().cluster_name,
                  .controllers = {"nobody"}},
                 [](const Catalog&) {});
  former.disk().CopyFrom(node.disk());
  Destroy(node.name());
  former.Start();
  former.life().name = "former";
  node.set_address("elsewhere");
  node.Start();
  Wait();
  ASSERT_FALSE(MayBeStale(former.health()));

  world_->network.Cut("former", "*");
  world_->network.Cut("*", "former");
  for (const std::string& name : {seated[1], seated[2]}) {
    Node(name).Kill(/*power_cut=*/false);
    Node(name).Start();
  }
  EXPECT_FALSE(IsStaleAfterPublish(former));
  former.Kill(/*power_cut=*/false);
}

TEST_P(RecoveryTest, KnownGapNodesThatWereOnlyCutOffVouchAfterTheirLossIsAccepted) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  for (const std::string& lost : {seated[1], seated[2]}) {
    CutFromControllers(lost);
    world_->network.Cut(lost, seated[0]);
    world_->network.Cut(seated[0], lost);
  }
  Wait();
  ASSERT_EQ(Decide({.accept_loss = {seated[1], seated[2]}}).ToString(), "ok");
  Wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(MayBeStale(Node(seated[1]).health())), "MayBeStale");
}

TEST_P(RecoveryTest, KnownGapSoDoMostWitnessesIfTheyWereCutOffAndLeftOutOfARestore) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  for (const std::string& left_out : {seated[1], seated[2]}) {
    CutFromControllers(left_out);
    world_->network.Cut(left_out, seated[0]);
    world_->network.Cut(seated[0], left_out);
  }
  Kill({seated[0]});
  world_->ExpectLostHistories();
  ReplaceEtcd();
  world_->CallLeader(world_->outside, kInit, Encode(Init{.restore = true}), [](const Result<Bytes>&) {});
  Wait();
  const Uid founding = GetStatus().recovery.awaited_founding;
  ASSERT_TRUE(StampFolder(Node(seated[0]).disk(), founding).ok());
  Start({seated[0]});
  Wait();
  ASSERT_EQ(Decide({.accept_loss = {seated[1], seated[2]}}).ToString(), "ok");
  Wait();
  ASSERT_EQ(GetStatus().cluster, founding);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(MayBeStale(Node(seated[1]).health())), "MayBeStale");
}

// Open, since it looks like a power cut: journal/histories-that-look-alike.md.
TEST_P(RecoveryTest, KnownGapWitnessesThatWentBackMarkTheirAnswersWhileNoControllerRuns) {
  Found({.shards = 1, .replicas = 3});
  std::map<std::string, MemoryEnv> backups;
  for (const auto& node : world_->nodes) backups[node->name()].CopyFrom(node->disk());
  ASSERT_EQ(Publish(), 2);
  for (const auto& controller : world_->controllers) controller->Kill();
  world_->checker.GiveUpVersionsAfter(1);
  world_->ExpectLostHistories();
  for (const auto& node : world_->nodes) {
    Destroy(node->name());
    node->disk().CopyFrom(backups[node->name()]);
  }
  Start(AllBut({}));
  Wait();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(MayBeStale(world_->nodes[0]->health())), "MayBeStale");
}

TEST_P(RecoveryTest, OldDisksAtNewAddressesDoNotOutvoteAWitnessWhileEtcdIsLost) {
  Found({.shards = 1, .replicas = 3});
  const Names moved = {Seated(0)[0], Seated(0)[1]};
  std::map<std::string, MemoryEnv> backups;
  for (const std::string& name : moved) backups[name].CopyFrom(Node(name).disk());
  ASSERT_EQ(Publish(), 2);
  Wait();
  world_->checker.GiveUpVersionsAfter(1);
  world_->ExpectLostHistories();
  Kill(AllBut({}));
  for (const std::string& name : moved) {
    Destroy(name);
    Node(name).disk().CopyFrom(backups[name]);
  }
  const std::string address = Node(moved[0]).address();
  Node(moved[0]).set_address(Node(moved[1]).address());
  Node(moved[1]).set_address(address);
  ReplaceEtcd();
  const std::string stayed = AllBut(moved).front();
  for (const std::string& name : moved) {
    world_->network.Cut(name, stayed);
    world_->network.Cut(stayed, name);
  }
  Start(moved);
  Wait();
  Start({stayed});
  Wait();
  EXPECT_EQ((*CatalogStore::Peek(world_->etcd))->stamp.published, 2);
}

// Open, since its loss may have been accepted meanwhile, as in the next:
// journal/histories-that-look-alike.md.
TEST_P(RecoveryTest, KnownGapPublishingOutlastsAFreezeOrAMoveBesideADeadWitness) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  Kill({seated[0]});
  if (GetParam() % 2 == 0) {
    Kill({seated[1]});
    Node(seated[1]).set_address("elsewhere");
    Start({seated[1]});
  } else {
    const Time wake_at = world_->simulator.now() + 8s;
    for (const std::string& name : AllBut({seated[0]})) Node(name).life().paused_until = wake_at;
    for (const auto& controller : world_->controllers) controller->life().paused_until = wake_at;
  }
  Wait();
  const bool awaits_nobody = GetStatus().recovery.awaited.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(awaits_nobody), "awaits_nobody");
}

TEST_P(RecoveryTest, WitnessesThatWereFrozenWithTheirLeaderAwaitTheOneThatWasNot) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  Kill({seated[0]});
  const Time wake_at = world_->simulator.now() + kAmpleTime;
  for (const std::string& name : AllBut({seated[0]})) Node(name).life().paused_until = wake_at;
  for (const auto& controller : world_->controllers) controller->life().paused_until = wake_at;
  Wait();
  EXPECT_EQ(Publish(), 0);
  EXPECT_TRUE(MayBeStale(Node(seated[1]).health()));
  Start({seated[0]});
  EXPECT_NE(Publish(), 0);
}

TEST_P(RecoveryTest, ADraftThatTheLostNodesMayHavePublishedIsNotPublishedAgain) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  publisher_->PublishOnce();
  world_->on_news = [&] {
    if (world_->checker.newest().drafts.empty()) return;
    world_->simulator.After(world_->outside, 0ms, [&] { Kill({seated[0], seated[1]}); });
  };
  Wait();
  world_->on_news = nullptr;
  ASSERT_EQ(Decide({.accept_loss = {seated[0], seated[1]}}).ToString(), "ok");
  world_->simulator.RunFor(5s);
  EXPECT_EQ(publisher_->outcome().code(), Code::kUnknownOutcome);
}

TEST_P(RecoveryTest, OldDisksDoNoHarmWhileEtcdIsSound) {
  Found({.shards = 1, .replicas = 3});
  const Names old = {Seated(0)[0], Seated(0)[1]};
  std::map<std::string, MemoryEnv> backups;
  for (const std::string& name : old) backups[name].CopyFrom(Node(name).disk());
  ASSERT_EQ(Publish(), 2);
  Kill(AllBut(old));
  for (const std::string& name : old) {
    Destroy(name);
    Node(name).disk().CopyFrom(backups[name]);
  }
  ReplaceEtcd(world_->etcd.Backup());
  Start(old);
  Wait();
  EXPECT_EQ(GetStatus().version, 2);
  Start(AllBut(old));
  ExpectJumpAfter(2);
}

TEST_P(RecoveryTest, PublishesGoOnWhileEveryDiskIsWipedInTurn) {
  Found({.shards = 1, .replicas = 3});
  uint64_t number = 1;
  for (const std::string& name : Seated(0)) {
    Destroy(name);
    Start({name});
    Wait();
    EXPECT_EQ(Publish(), ++number);
  }
}

TEST_P(RecoveryTest, FullDisksStillWitness) {
  Found({.shards = 1, .replicas = 3});
  for (const auto& node : world_->nodes) node->disk().SetCapacity(node->disk().TotalBytes());
  EXPECT_EQ(Decide({.next_version = 50}).ToString(), "ok");
}

TEST_P(RecoveryTest, AClusterRestoredFromASnapshotGoesOnFromTheNumberThatItIsTold) {
  Found({.shards = 1, .replicas = 3});
  const KvRange etcd = world_->etcd.Backup();
  std::map<std::string, MemoryEnv> backups;
  for (const auto& node : world_->nodes) backups[node->name()].CopyFrom(node->disk());
  ReplaceEtcd(etcd);
  ASSERT_EQ(Publish(), 2);
  const Revision seen_by_readers = GetStatus().revision;

  world_->checker.GiveUpVersionsAfter(1);
  world_->history.Forget();
  for (const auto& node : world_->nodes) {
    Destroy(node->name());
    node->disk().CopyFrom(backups[node->name()]);
  }
  ReplaceEtcd(etcd);
  Start(AllBut({}));
  EXPECT_THAT(Decide({.next_version = 1}).message(), HasSubstr("can only rise"));
  const uint64_t next = 2 * world_->nodes.front()->UnixMs();
  ASSERT_EQ(Decide({.next_version = next}).ToString(), "ok");
  EXPECT_EQ(Publish(), next);
  EXPECT_GT(GetStatus().revision.epoch, seen_by_readers.epoch);
}

TEST_P(RecoveryTest, AnotherClustersDiskIsNamedAndLeftAloneWhateverItsNameAndWithOrWithoutEtcd) {
  const bool named = GetParam() % 2 == 0;
  Found({.shards = 1, .replicas = 3, .cluster_name = "ours"});
  const std::string name = Seated(0)[0];
  Destroy(name);
  const StrangeDisk strange(GetParam(), named ? "theirs" : "ours");
  Node(name).disk().CopyFrom(strange.disk());
  const std::set<CopyKey> copies = Node(name).CopiesOnDisk();
  ASSERT_THAT(copies, testing::Not(IsEmpty()));
  world_->checker.SetForeign(name, true);
  Start({name});
  for (const uint64_t number : {2, 3, 4}) {
    EXPECT_EQ(Publish(), number);
    if (number == 2) ReplaceEtcd();
  }
  Wait();
  EXPECT_THAT(GetStatus().recovery.foreign, ElementsAre(testing::Field(&ForeignNode::name, name)));
  EXPECT_THAT(Node(name).agent().Ready().message(), HasSubstr("the disk of cluster"));
  EXPECT_EQ(Node(name).health(), Health::kCutOff);
  EXPECT_EQ(Node(name).CopiesOnDisk(), copies);
  Node(name).disk().FailAfter(2);  // It would leave a probe behind.
  Wait();
  EXPECT_THAT(*Node(name).disk().List(), testing::Not(testing::Contains(GuardedDisk::kProbeFileName)));
  // With one name and no etcd, the leader may have tried that cluster, and got a promise from its witness.
  EXPECT_TRUE(!named || strange.Matches(Node(name).disk()));
}

TEST_P(RecoveryTest, ANewClusterLeavesAnEarlierOnesDiskFromTheSameAddressesAlone) {
  world_.emplace(GetParam(), /*print=*/false, Shape());
  const StrangeDisk strange(GetParam(), "earlier");
  Destroy("node0");
  Node("node0").disk().CopyFrom(strange.disk());
  world_->checker.SetForeign("node0", true);
  Start({"node0"});
  EXPECT_FALSE(world_->simulator.RunUntil(
      kAmpleTime, [&] { return Node("node0").agent().TryView(Encode(GetViewRequest())).has_value(); }));
  EXPECT_EQ(GetStatus().version, 0);
  EXPECT_THAT(GetStatus().recovery.foreign,
              ElementsAre(testing::Field(&ForeignNode::why, HasSubstr("the disk of cluster earlier"))));
  EXPECT_TRUE(Node("node1").agent().catalog().stamp.cluster.empty());
  EXPECT_TRUE(strange.Matches(Node("node0").disk()));
}

TEST_P(RecoveryTest, ASpareThatReachesNoPeerLosesItsSeatToAnother) {
  Found({.shards = 1, .replicas = 3, .spares = 2});
  const Names replicas = Seated(0);
  const Names spares = AllBut(replicas);
  const auto cut_off = [&](const std::string& spare) {
    for (const std::string& peer : replicas) world_->network.Cut(spare, peer);
  };
  std::ranges::for_each(spares, cut_off);
  Kill({replicas[0]});
  Wait();
  const std::string successor = Seated(0)[0];
  ASSERT_TRUE(Lists(spares, successor));
  world_->network.MendAll();
  cut_off(successor);
  world_->simulator.RunFor(2min);
  EXPECT_EQ(GetStatus().under_replicated, 0);
}

TEST_P(RecoveryTest, AReplacedNodeThatReturnsWithTheLastCopyServesItAndRefillsTheShard) {
  Found({.shards = 4, .replicas = 3, .spares = 1, .zones = 3});
  const Uid version = world_->checker.newest().Current()->manifest.identity;
  const std::string replaced = Seated(3)[0];
  Kill({replaced});
  Wait();
  ASSERT_THAT(world_->checker.newest().Current()->released[3], ElementsAre(replaced));
  const Names lost = Seated(3);
  for (const std::string& name : lost) Destroy(name);
  Wait();
  Start({replaced});
  Wait();
  EXPECT_TRUE(Node(replaced).Serves({version, 3}));
  EXPECT_EQ(GetStatus().unavailable, 0);
  Start(lost);
  Wait();
  EXPECT_EQ(GetStatus().under_replicated, 0);
}

TEST_P(RecoveryTest, ABlankNodeTakesNoForeignSeedsCatalog) {
  Found({.shards = 1, .replicas = 3, .cluster_name = "ours"});
  const Names seated = Seated(0);
  const Uid ours = world_->checker.newest().stamp.cluster;
  for (const auto& controller : world_->controllers) controller->Kill();
  Destroy(seated[0]);
  Destroy(seated[1]);
  // Either another seed disagrees, or the foreign one is alone and has another name.
  const bool alone = GetParam() % 2 == 0;
  const StrangeDisk strange(GetParam(), alone ? "theirs" : "ours");
  Node(seated[0]).disk().CopyFrom(strange.disk());
  world_->checker.SetForeign(seated[0], true);
  if (alone) {
    Kill({seated[2]});
    Node(seated[1]).set_address("elsewhere");
  }
  Start({seated[0], seated[1]});
  Wait();
  EXPECT_THAT(Node(seated[1]).agent().catalog().stamp.cluster, testing::AnyOf(Uid(), ours));
  if (alone) Start({seated[2]});
  for (const auto& controller : world_->controllers) controller->Start();
  Wait();
  EXPECT_EQ(Node(seated[1]).agent().catalog().stamp.cluster, ours);
  if (alone) {  // A node with another name's disk answers no peer, so most witnesses cannot bear it out.
    Destroy(seated[0]);
    world_->checker.SetForeign(seated[0], false);
    Start({seated[0]});
    Wait();
  }
  EXPECT_EQ(Node(seated[1]).agent().Ready().ToString(), "ok");
}

TEST_P(RecoveryTest, ALeaderOnARestoredEtcdDoesNotMakeAStaleNodeReady) {
  Found({.shards = 1, .replicas = 3});
  const Names stale = {Seated(0)[0]};
  StrandWith(stale, world_->etcd.Backup());
  EXPECT_FALSE(world_->simulator.RunUntil(kAmpleTime, [&] { return Node(stale[0]).agent().Ready().ok(); }));
  EXPECT_EQ(Node(stale[0]).health(), Health::kCutOff);
  Start(AllBut(stale));
  Wait();
  EXPECT_EQ(Node(stale[0]).agent().Ready().ToString(), "ok");
  EXPECT_EQ(Node(stale[0]).agent().catalog().stamp.published, 2);
}

TEST_P(RecoveryTest, ALeaderThatHasLostItsWitnessesLetsARestartedNodeGetReadyButGivesItNoLease) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  Kill(seated);
  Wait();
  Start({seated[0]});
  EXPECT_FALSE(world_->simulator.RunUntil(kAmpleTime, [&] { return !MayBeStale(Node(seated[0]).health()); }));
  EXPECT_EQ(Node(seated[0]).agent().Ready().ToString(), "ok");
}

TEST_P(RecoveryTest, EmptyDisksBesideADeadWitnessGetReadyHoweverFarApartTheyStart) {
  Found({.shards = 1, .replicas = 3});
  const Names wiped = {Seated(0)[0], Seated(0)[1]};
  Kill(Seated(0));
  for (const std::string& name : wiped) {
    Destroy(name);
    Start({name});
    Wait();
  }
  for (const std::string& name : wiped) EXPECT_EQ(Node(name).agent().Ready().ToString(), "ok") << name;
}

TEST_P(RecoveryTest, AWipedWitnessIsNotReadyWhileAMajorityOfTheOthersMayYetReturn) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  Kill({seated[0], seated[1]});
  Wait();
  Destroy(seated[1]);
  Start({seated[1]});
  EXPECT_FALSE(world_->simulator.RunUntil(kAmpleTime, [&] { return Node(seated[1]).agent().Ready().ok(); }));
  Start({seated[0]});
  Wait();
  EXPECT_EQ(Node(seated[1]).agent().Ready().ToString(), "ok");
}

TEST_P(RecoveryTest, ANodeThatHasLostOnlyTheLeaderStaysReadyAndRequiresEachVersionBeforeItsPublishReturns) {
  Found({.shards = 1, .replicas = 3});
  const SimNode& node = Node(Seated(0)[0]);
  CutFromControllers(node.name());
  for (int i = 0; i < 4; ++i) {
    EXPECT_FALSE(IsStaleAfterPublish(node));
    EXPECT_FALSE(MayBeStale(node.health()));
  }
  Wait();
  EXPECT_EQ(node.agent().Ready().ToString(), "ok");
}

TEST_P(RecoveryTest, APublishOutwaitsTheLeasesThatAWitnessGaveBeforeItRestarted) {
  Found({.shards = 1, .replicas = 3});
  const Names seated = Seated(0);
  CutFromControllers(seated[0]);
  world_->network.Cut(seated[0], seated[2]);
  Wait();
  ASSERT_EQ(Node(seated[0]).health(), Health::kServing);
  world_->network.Cut(seated[0], seated[1]);
  Kill({seated[1]});
  Start({seated[1]});
  EXPECT_FALSE(IsStaleAfterPublish(Node(seated[0])));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace sheaf::sim
