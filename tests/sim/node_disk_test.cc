// What a node keeps and says when records are out of date, and when its disk fails.
#include <gtest/gtest-spi.h>

#include "model/read_messages.h"
#include "shard/folder_mark.h"
#include "sim/strange_disk.h"
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// A leader can be switched on. It vouches for the test's catalog, and hands that out.
class NodeDiskTest : public NodeTest {
 protected:
  void StartLeader() {
    network_.Listen("nobody", life_, [this](uint16_t, const Bytes& request, const ReplyTask& reply) {
      if (!leads_) return reply(Status(Code::kNotLeader, "no leader"));
      const Heartbeat heartbeat = *Decode<Heartbeat>(request);
      if (heartbeat.node.info.name == "a") report_ = heartbeat;
      disks_[heartbeat.node.info.name] = heartbeat.witness.synced.disk;
      HeartbeatReply answer{
          .session = 1, .promise = Ballot{1, 0}, .vouches = has_proof_, .held_ms = held_ / 1ms};
      answer.cut_overs = cut_overs_;
      if (heartbeat.known != control_.catalog.stamp) answer.catalog = Encode(control_.catalog);
      if (heartbeat.node.info.name != "a" || journey_ == 0ms) return reply(Encode(answer));
      leads_ = false;
      simulator_.After(life_, journey_, [reply, answer] { reply(Encode(answer)); });
    });
  }

  MemoryEnv& disk() { return nodes_[0]->disk(); }
  bool Keeps(const Uid& version) { return nodes_[0]->CopiesOnDisk().contains({version, 0}); }

  std::vector<std::string> FilesNamed(std::string_view prefix) {
    std::vector<std::string> names = *disk().List();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

  // Earlier releases left none.
  void RemoveFolderMark() {
    ASSERT_TRUE(disk().Remove(FilesNamed("cluster-").at(0)).ok());
    ASSERT_TRUE(disk().SyncFolder().ok());
  }

  void KillAll() {
    for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
  }

  // Leaves b and c as the replicas.
  void ReleaseA() {
    control_.catalog.replica_count = 2;
    control_.catalog.replicas = {{"b", "c"}};
    control_.catalog.versions.back().holders = control_.catalog.replicas;
    control_.catalog.versions.back().released = {{"a"}};
  }

  // As a cluster does that has a founding in its lineage.
  Uid PublishMarked(uint64_t first_value) {
    control_.catalog.lineage.branches = {{.ballot = {1, 0}}};
    return Publish(ChangeKind::kReplace, CountingRows(10, first_value));
  }

  void TellAllAndWait() {
    TellAll();
    simulator_.RunFor(kAmpleTime);
  }

  void LeaveAWithOnlyTheLeader() {
    StartLeader();
    StartNodes();
    Publish(ChangeKind::kReplace, CountingRows(10, 100));
    TellAllAndWait();
    for (const size_t peer : {1, 2}) nodes_[peer]->Kill(/*power_cut=*/false);
  }

  bool leads_ = true;
  bool has_proof_ = true;
  CutOverTimes cut_overs_;
  Duration held_{};                   // how much of the journey the leader says that it held a heartbeat
  Duration journey_{};                // if set, the next answer to a takes this long, and is the last
  std::map<std::string, Uid> disks_;  // of the witness records
  Heartbeat report_;                  // the last of a
};

TEST_F(NodeDiskTest, AReleasedCopyStaysUntilEveryReplicaConfirmsItsOwn) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[2]->Kill(/*power_cut=*/false);
  ReleaseA();
  StartLeader();
  TellAllAndWait();
  EXPECT_TRUE(Keeps(version));
  EXPECT_THAT(report_.vitals.troubles, Contains(HasSubstr("keeps retired or released copies")));
  ASSERT_EQ(report_.copies.size(), 1) << "the leader may list it again";
  EXPECT_NE(report_.copies[0].state, CopyState::kHeld);
  Restart(2);
  EXPECT_FALSE(Keeps(version));
  EXPECT_THAT(report_.vitals.troubles, IsEmpty());
}

TEST_F(NodeDiskTest, ANodeSaysThatItHasYetToStoreItsSeat) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  ReleaseA();
  TellAllAndWait();
  disk().FailSyncs(true);
  control_.catalog.versions.back().holders = control_.catalog.replicas = {{"a", "b"}};
  control_.catalog.versions.back().released = {{"c"}};
  TellAllAndWait();
  EXPECT_TRUE(report_.storing_seat);
  disk().FailSyncs(false);
  simulator_.RunFor(kAmpleTime);
  EXPECT_FALSE(report_.storing_seat);
}

TEST_F(NodeDiskTest, ANodeThatWasReleasedWhileAwayRefillsReplicasThatLostTheirDisks) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[0]->Kill(/*power_cut=*/false);
  ReleaseA();
  KillAll();
  for (const size_t node : {1, 2}) WipeAndStart(node);
  for (const char* replica : {"b", "c"}) network_.Cut(replica, "a");
  nodes_[0]->Start();
  TellAllAndWait();
  network_.MendAll();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(1, version), "101");
  EXPECT_EQ(Read(2, version), "101");
  EXPECT_FALSE(Keeps(version));
}

TEST_F(NodeDiskTest, ANodeWithADamagedCatalogKeepsTheLastCopyThatAnOldOneReleases) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  disk().Corrupt(kCatalogSnapshotFile, 40);
  Restart(0);
  ReleaseA();
  TellAllAndWait();
  EXPECT_TRUE(Keeps(version));
}

TEST_F(NodeDiskTest, ARestoredNodeDoesNotReplaceARetiredCopyByOneMadeFromNothing) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  MemoryEnv snapshot;
  snapshot.CopyFrom(disk());
  Publish(ChangeKind::kReplace, {});
  control_.RetireOldest();
  KillAll();
  disk().CopyFrom(snapshot);
  Restart(0);
  TellAllAndWait();
  EXPECT_TRUE(Keeps(first));
}

TEST_F(NodeDiskTest, AnEmptyCopyReleasesRestoredRowsOnlyIfItsPublishMadeIt) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  MemoryEnv snapshot;
  snapshot.CopyFrom(disk());
  const Uid empty = Publish(ChangeKind::kReplace, {});
  control_.RetireOldest();
  KillAll();
  disk().CopyFrom(snapshot);
  WipeAndStart(1);
  for (int round = 0; round < 2; ++round) {
    for (const size_t node : {0, 1}) Restart(node);
    TellAllAndWait();
    EXPECT_TRUE(Keeps(first));
    EXPECT_TRUE(Keeps(empty));
  }
  Restart(2);
  EXPECT_FALSE(Keeps(first));
}

TEST_F(NodeDiskTest, AfterAChangeOfPlanARetiredCopyStaysUntilEveryNewShardExistsButMakesRoomForADraft) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  Catalog& catalog = control_.catalog;
  catalog.shard_count = 2;
  catalog.replicas.push_back({"d", "e", "f"});
  for (const std::string& name : catalog.replicas[1])
    catalog.members[name].node.info = {name, "host-" + name};
  VersionRecord& current = catalog.versions.back();
  current.manifest.plan.shards = 2;
  current.holders = catalog.replicas;
  current.released.resize(2);
  current.shard_checksums.push_back(current.shard_checksums[0]);
  control_.RetireOldest();
  TellAllAndWait();
  EXPECT_TRUE(Keeps(first));
  control_.Open(ChangeKind::kReplace, CountingRows(10, 300));
  catalog.drafts[0].plan.shards = 2;
  TellAllAndWait();
  EXPECT_TRUE(Keeps(first));
  EXPECT_FALSE(nodes_[0]->Serves({first, 0}));
}

TEST_F(NodeDiskTest, AHeldCopyThatMayHaveBeenPromotedIsKeptButNotServedUntilItsSuccessorExists) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const Uid held = Seal(ChangeKind::kReplace, CountingRows(10, 200));
  control_.Publish();
  control_.catalog.versions.back().manifest.held = true;
  TellAllAndWait();
  nodes_[0]->Kill(/*power_cut=*/false);
  Publish(ChangeKind::kReplace, CountingRows(11, 200));
  for (int retired = 0; retired < 2; ++retired) control_.RetireOldest();
  KillAll();
  Restart(0);
  TellAllAndWait();
  EXPECT_TRUE(Keeps(held));
  EXPECT_EQ(Read(0, held), kRefused);
  Restart(1);
  EXPECT_FALSE(Keeps(held));
}

TEST_F(NodeDiskTest, ARestoredNodeKeepsARetiredCopyUntilSomeNodeHoldsTheCurrentVersion) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  MemoryEnv snapshot;
  snapshot.CopyFrom(disk());
  Publish(ChangeKind::kReplace, CountingRows(10, 200));
  control_.RetireOldest();
  KillAll();
  disk().CopyFrom(snapshot);
  Restart(0);
  TellAllAndWait();
  EXPECT_TRUE(Keeps(first));
  Restart(0);
  EXPECT_TRUE(Keeps(first)) << "though no catalog on its disk says whose it is";
  Restart(1);
  EXPECT_FALSE(Keeps(first));
}

TEST_F(NodeDiskTest, ACopyThatWasPublishedAndRetiredUnseenStaysUntilSomeNodeHoldsTheCurrentVersion) {
  StartNodes();
  const Uid first = Seal(ChangeKind::kReplace, CountingRows(10, 100));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  control_.Publish();
  control_.Open(ChangeKind::kReplace, CountingRows(10, 200));
  control_.Seal();
  control_.Publish();
  control_.RetireOldest();
  TellAllAndWait();
  EXPECT_TRUE(Keeps(first));
}

TEST_F(NodeDiskTest, AnAbortedCandidateGoesThoughNoNodeHoldsTheCurrentVersion) {
  StartNodes();
  control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  control_.Seal();
  control_.Publish();
  const Uid aborted = Seal(ChangeKind::kReplace, CountingRows(10, 200));
  ASSERT_TRUE(Keeps(aborted));
  control_.catalog.drafts.clear();
  control_.catalog.discarded.Add(SerialOf(aborted));
  TellAllAndWait();
  EXPECT_FALSE(Keeps(aborted));
}

TEST_F(NodeDiskTest, TheCopiesOfADroppedModelGoWithNoPeer) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  for (const size_t node : {1, 2}) nodes_[node]->Kill(/*power_cut=*/false);
  control_.RetireOldest();
  TellAllAndWait();
  EXPECT_FALSE(Keeps(version));
}

TEST_F(NodeDiskTest, ReadErrorsAtAStartCostNothingThoughTheOnlyPeerIsBehind) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[2]->Kill(/*power_cut=*/false);
  const Uid second = Publish(ChangeKind::kReplace, CountingRows(10, 200));
  KillAll();
  for (const std::string& file : std::vector(*disk().List())) disk().FailReadsOf(file, true);
  nodes_[2]->Start();
  Restart(0);
  for (const std::string& file : std::vector(*disk().List())) disk().FailReadsOf(file, false);
  simulator_.RunFor(3 * kAmpleTime);
  EXPECT_EQ(Read(0, second), "201");
  EXPECT_EQ(Read(2, second), "201");
  Publish(ChangeKind::kReplace, CountingRows(10, 300));
  EXPECT_EQ(nodes_[0]->CatalogOnDisk().stamp.published, 3);
}

TEST_F(NodeDiskTest, ACopyThatCannotBeReadIsNotReportedAsLacking) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  for (const std::string& file : std::vector(*disk().List()))
    disk().FailReadsOf(file, file.starts_with("segment-"));
  StartLeader();
  Restart(0);
  ASSERT_EQ(report_.copies.size(), 1);
  EXPECT_EQ(report_.copies[0].state, CopyState::kFailed);
}

TEST_F(NodeDiskTest, ANodeSaysThatItIsCutOffWithinItsLeaseButNotIfItHasPeers) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  TellAllAndWait();
  ASSERT_EQ(nodes_[0]->health(), Health::kServing);
  leads_ = false;
  for (const char* peer : {"b", "c"}) {
    network_.Cut("a", peer);
    network_.Cut(peer, "a");
  }
  for (Duration time{}; time < 3 * kNodeLease; time += 50ms) {
    ASSERT_EQ(nodes_[1]->health(), Health::kServing);
    ASSERT_TRUE(time < kNodeLease || nodes_[0]->health() == Health::kCutOff);
    simulator_.RunFor(50ms);
  }
}

TEST_F(NodeDiskTest, ANodesLeaseCountsFromWhenTheLeaderAnswered) {
  LeaveAWithOnlyTheLeader();
  journey_ = kHeartbeatTimeout - 100ms;
  while (leads_) simulator_.RunFor(1ms);
  simulator_.RunFor(kHeartbeatTimeout);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
  simulator_.RunFor(kNodeLease - kHeartbeatTimeout);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeDiskTest, AHeldAnswerGivesAWholeLeaseAndNoMore) {
  held_ = kHeartbeatHold;
  LeaveAWithOnlyTheLeader();
  journey_ = kHeartbeatHold;
  while (leads_) simulator_.RunFor(1ms);
  simulator_.RunFor(kHeartbeatHold + kHeartbeatTimeout);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
  simulator_.RunFor(kNodeLease - kHeartbeatTimeout);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeDiskTest, NodesThatAreCutOffTogetherSaySoWithinTheirLeaseButNotWithMostWitnesses) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.witnesses = {{"b", disks_["b"]}, {"c", disks_["c"]}, {"gone", {9, 9}}};
  TellAllAndWait();
  leads_ = false;
  for (Duration time{}; time < kAmpleTime; time += 50ms) {
    for (const auto& node : nodes_) ASSERT_EQ(node->health(), Health::kServing);
    simulator_.RunFor(50ms);
  }
  for (const char* member : {"a", "b"}) {
    network_.Cut(member, "c");
    network_.Cut("c", member);
  }
  simulator_.RunFor(kNodeLease);
  for (Duration time{}; time < kAmpleTime; time += 50ms) {
    for (const size_t node : {0, 1}) ASSERT_EQ(nodes_[node]->health(), Health::kCutOff);
    simulator_.RunFor(50ms);
  }
  EXPECT_TRUE(Call(0, kGetView, Encode(GetViewRequest())).ok()) << "they may be the last";
  has_proof_ = false;
  leads_ = true;
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff) << "a leader without proof knows no better";
  leads_ = false;
  network_.MendAll();
  simulator_.RunFor(kAmpleTime);
  for (const auto& node : nodes_) EXPECT_EQ(node->health(), Health::kServing);
}

// Their disks may be old, and the one that is away may know of a later version.
TEST_F(NodeDiskTest, RestartedWitnessesVouchAsAMajorityOnlyOnceTheyHaveHeardFromAll) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.witnesses = {{"a", disks_["a"]}, {"b", disks_["b"]}, {"c", disks_["c"]}};
  TellAllAndWait();
  leads_ = false;
  const auto expect_two_to_be = [&](Health health) {
    simulator_.RunFor(kAmpleTime);
    for (const size_t node : {0, 1}) EXPECT_EQ(nodes_[node]->health(), health);
  };
  nodes_[2]->Kill(/*power_cut=*/false);
  expect_two_to_be(Health::kServing);
  for (const size_t restarted : {0, 1}) {
    Restart(restarted);
    expect_two_to_be(Health::kCutOff);
  }
  nodes_[2]->Start();
  expect_two_to_be(Health::kServing);
  nodes_[2]->Kill(/*power_cut=*/false);
  expect_two_to_be(Health::kServing);
}

TEST_F(NodeDiskTest, ANodeWithNoLeaderSaysThatItIsCutOffUntilItsHungDiskLetsItShowANewVersion) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[0]->Hang(Lane::kCatalog, kAmpleTime);
  control_.Publish();
  TellAll();
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
  StartLeader();
  simulator_.RunFor(kAmpleTime / 2);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff) << "this leader has not named the version as overdue";
  EXPECT_EQ(nodes_[1]->health(), Health::kServing);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
}

TEST_F(NodeDiskTest, SoDoesOneThatLearnsOfItFromTheLeaderThatEndsItsAbsence) {
  cut_overs_ = {{2, UINT32_MAX}};
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[0]->Hang(Lane::kCatalog, kAmpleTime);
  const VersionNews& news = nodes_[1]->agent().read_path().news();
  const ShardCall call{.header = {.flags = ShardCallHeader::kIfCurrent, .number = 1}};
  bool gave_grace = false;
  for (Duration time{}; time < 5s; time += 10ms) {
    simulator_.After(life_, time,
                     [&] { gave_grace |= !call.IsSuperseded(news.required()) && news.newest() == 2; });
  }
  simulator_.RunFor(1s);
  control_.Publish();
  std::ignore = control_.News();  // which gives the catalog its next revision
  StartLeader();
  simulator_.RunFor(kAmpleTime / 2);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
  EXPECT_EQ(news.required(), 2);
  EXPECT_FALSE(gave_grace);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
}

TEST_F(NodeDiskTest, SoDoesOneThatLearnsOfItFromALeaderWithoutProof) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[0]->Hang(Lane::kCatalog, kAmpleTime);
  control_.Publish();
  std::ignore = control_.News();
  has_proof_ = false;
  StartLeader();
  simulator_.RunFor(kAmpleTime / 2);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
  EXPECT_EQ(nodes_[1]->health(), Health::kServing);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
}

TEST_F(NodeDiskTest, ANodeWithNoLeaderGivesItsClientsNoGrace) {
  cut_overs_ = {{2, UINT32_MAX}};
  StartLeader();
  StartNodes();
  simulator_.RunFor(kAmpleTime);
  leads_ = false;
  simulator_.RunFor(kAmpleTime);
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  const VersionNews& news = nodes_[0]->agent().read_path().news();
  const ShardCall call{.header = {.flags = ShardCallHeader::kIfCurrent, .number = 1}};
  bool gave_grace = false;
  for (Duration time{}; time < 5s; time += 10ms) {
    simulator_.After(life_, time,
                     [&] { gave_grace |= !call.IsSuperseded(news.required()) && news.newest() == 2; });
  }
  simulator_.RunFor(1s);
  control_.Publish();
  TellAllAndWait();
  EXPECT_EQ(news.required(), 2);
  EXPECT_FALSE(gave_grace);
}

TEST_F(NodeDiskTest, TheNumbersOfADiscardedHistoryDoNotMakeANodeSayThatItIsCutOff) {
  StartNodes();
  PublishMarked(100);
  Catalog& catalog = control_.catalog;
  const Catalog snapshot = catalog;
  catalog.stamp.published = 5000;
  catalog.next_number = 5001;
  TellAllAndWait();
  const CatalogStamp lost = nodes_[0]->agent().catalog().stamp;
  ASSERT_EQ(lost.published, 5000U);

  catalog = snapshot;
  catalog.lineage.Succeed(snapshot.stamp);
  catalog.stamp.revision.epoch = 5;
  for (const NodeInfo& info : infos_) catalog.discarded_histories[info.name] = lost.ballot();
  StartLeader();
  simulator_.RunFor(kAmpleTime);
  Seal(ChangeKind::kReplace, CountingRows(10, 200));
  nodes_[0]->Hang(Lane::kCatalog, kAmpleTime);
  control_.Publish();
  TellAll();
  EXPECT_EQ(nodes_[0]->health(), Health::kServing);
}

TEST_F(NodeDiskTest, ALoneNodeReadsItsCatalogAgain) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  disk().FailReadsAfter(0);
  Restart(0);
  disk().FailReadsAfter(std::nullopt);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, version, {1, 10}), "101 missing");
  EXPECT_TRUE(Call(0, kGetView, Encode(GetViewRequest())).ok());
}

TEST_F(NodeDiskTest, ANodeThatCannotReadItsRecordsHelpsToFoundNoClusterAndStaysAWitness) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const Heartbeat before = report_;
  KillAll();
  control_ = TestCatalog(infos_);
  control_.catalog.stamp.cluster = {2, 2};
  disk().FailReadsAfter(0);
  Restart(0);
  EXPECT_EQ(report_.known, CatalogStamp());
  EXPECT_TRUE(report_.witness.failing);
  EXPECT_FALSE(report_.disk_failure.ok());
  disk().FailReadsAfter(std::nullopt);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(report_.known, before.known);
  EXPECT_EQ(report_.witness.synced, before.witness.synced);
  EXPECT_TRUE(report_.disk_failure.ok());
}

// Open, so this is expected to fail: journal/bugs/old-disk-unread-catalog-never-heals.md.
TEST_F(NodeDiskTest, KnownGapADiskWithAnUnreadableCatalogAndOnlyUnmarkedRetiredCopiesCatchesUp) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[0]->Kill(/*power_cut=*/false);
  RemoveFolderMark();
  disk().FailReadsOf(kCatalogSnapshotFile, true);
  const Uid current = Publish(ChangeKind::kReplace, CountingRows(10, 200));
  control_.RetireOldest();
  TellAllAndWait();
  Restart(0);
  TellAllAndWait();
  const std::string row = Read(0, current);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(row, "201"), kRefused);
}

// Open, so this is expected to fail: journal/bugs/damaged-row-is-served.md.
TEST_F(NodeDiskTest, KnownGapABitThatFlipsInARequestGivesNoOtherRow) {
  StartNodes();
  std::string call(AsText(CallFor(Publish(ChangeKind::kReplace, CountingRows(10, 100)), {1})));
  call[sizeof(ShardCallHeader)] ^= 2;
  const std::string row = ShowReply(Call(0, kShardCall, Bytes::Copy(AsBytes(call))));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(row, "103"), "103");
}

TEST_F(NodeDiskTest, AnotherClustersDiskIsNotChangedWhicheverOfItsRecordsCannotBeRead) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const StrangeDisk strange(1, "theirs");
  nodes_[0]->Kill(/*power_cut=*/false);
  disk().CopyFrom(strange.disk());
  for (const char* file : {kCatalogSnapshotFile, Witness::kFileName, "copies"}) {
    disk().FailReadsOf(file, true);
    Restart(0);
    TellAllAndWait();
    ASSERT_TRUE(strange.Matches(disk())) << file;
    EXPECT_FALSE(report_.disk_failure.ok());
    EXPECT_THAT(report_.vitals.troubles, Contains(HasSubstr("whose disk")));
  }
}

TEST_F(NodeDiskTest, NorIsAnEarlierReleasesThatHasNoMarkAndNoWitnessRecord) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[0]->Kill(/*power_cut=*/false);
  disk().CopyFrom(StrangeDisk(1, "theirs").disk());
  ASSERT_TRUE(disk().Remove(Witness::kFileName).ok());
  RemoveFolderMark();
  const CatalogStamp theirs = ReadStoredCatalog(disk())->stamp;
  disk().FailReadsOf(kCatalogSnapshotFile, true);
  Restart(0);
  TellAllAndWait();
  nodes_[0]->Kill(/*power_cut=*/false);
  disk().FailReadsOf(kCatalogSnapshotFile, false);
  EXPECT_EQ(ReadStoredCatalog(disk())->stamp, theirs);
}

TEST_F(NodeDiskTest, AnotherClustersDiskIsNotChangedThoughItsCatalogIsDamagedOrGone) {
  StartLeader();
  StartNodes();
  PublishMarked(100);
  const StrangeDisk strange(1, "theirs");
  for (const bool is_gone : {false, true}) {
    for (const bool is_witness : {true, false}) {
      SCOPED_TRACE(Cat("gone: ", int{is_gone}, ", witness: ", int{is_witness}));
      nodes_[0]->Kill(/*power_cut=*/false);
      disk().CopyFrom(strange.disk());
      disk().Corrupt(kCatalogSnapshotFile, 40);
      ASSERT_TRUE(!is_gone || disk().Remove(kCatalogSnapshotFile).ok());
      if (!is_witness) disk().Corrupt(Witness::kFileName, 40);
      RemoveFolderMark();
      ASSERT_TRUE(disk().SyncFolder().ok());
      const auto records = [&] {
        const Result<Witness::Record> witness = Witness::ReadRecord(disk());
        return std::tuple(ReadStoredCatalog(disk()).status().code(), nodes_[0]->CopiesOnDisk(),
                          witness.ok() ? witness->state : WitnessState());
      };
      const auto before = records();
      nodes_[0]->Start();
      TellAllAndWait();
      EXPECT_TRUE(records() == before);
      EXPECT_THAT(report_.disk_failure.message(), HasSubstr("another cluster's"));
      EXPECT_EQ(report_.ruled_out.published, 1);
      EXPECT_FALSE(Call(0, kGetView, Encode(GetViewRequest())).ok());
    }
  }
}

TEST_F(NodeDiskTest, NorIsItTakenOverIfItsListAndWitnessRecordAreDamagedToo) {
  StartLeader();
  StartNodes();
  const Uid ours = PublishMarked(100);
  nodes_[0]->Kill(/*power_cut=*/false);
  disk().CopyFrom(StrangeDisk(1, "theirs").disk());
  for (const char* file : {kCatalogSnapshotFile, Witness::kFileName, "copies"}) disk().Corrupt(file, 40);
  const std::vector<std::string> segments = FilesNamed("segment-");
  ASSERT_FALSE(segments.empty());
  nodes_[0]->Start();
  TellAllAndWait();
  EXPECT_FALSE(Keeps(ours));
  EXPECT_EQ(FilesNamed("segment-"), segments);
  EXPECT_THAT(report_.disk_failure.message(), HasSubstr("another cluster's"));
}

TEST_F(NodeDiskTest, AnEarlierReleasesFolderIsMarkedWithTheNextCatalogEvenIfItsOwnIsDamaged) {
  StartLeader();
  StartNodes();
  PublishMarked(100);
  for (const bool is_damaged : {false, true}) {
    nodes_[0]->Kill(/*power_cut=*/false);
    RemoveFolderMark();
    if (is_damaged) disk().Corrupt(kCatalogSnapshotFile, 40);
    nodes_[0]->Start();
    TellAllAndWait();
    EXPECT_EQ(*ReadFolderMark(disk()), control_.catalog.stamp.cluster);
  }
}

TEST_F(NodeDiskTest, AnUnmarkedFolderKeepsItsRowsThoughEveryRecordIsDamaged) {
  StartLeader();
  StartNodes();
  PublishMarked(100);
  nodes_[0]->Kill(/*power_cut=*/false);
  disk().CopyFrom(StrangeDisk(1, "theirs").disk());
  RemoveFolderMark();
  ASSERT_TRUE(disk().Remove(kSpareCatalogFile).ok());
  for (const char* file : {kCatalogSnapshotFile, Witness::kFileName, "copies"}) disk().Corrupt(file, 40);
  const std::vector<std::string> segments = FilesNamed("segment-");
  ASSERT_FALSE(segments.empty());
  nodes_[0]->Start();
  simulator_.RunFor(10 * kAmpleTime);
  EXPECT_EQ(FilesNamed("segment-"), segments);
}

TEST_F(NodeDiskTest, ADiskWithADamagedCatalogIsNotTakenForEmptyWhileItsOtherRecordsCannotBeRead) {
  StartLeader();
  StartNodes();
  const Uid version = PublishMarked(100);
  const StrangeDisk strange(1, "theirs");
  for (const bool is_own : {true, false}) {
    SCOPED_TRACE(Cat("own: ", int{is_own}));
    nodes_[0]->Kill(/*power_cut=*/false);
    if (!is_own) disk().CopyFrom(strange.disk());
    disk().Corrupt(kCatalogSnapshotFile, 40);
    const auto copies = nodes_[0]->CopiesOnDisk();
    for (const bool fail : {true, false}) {
      for (const char* file : {Witness::kFileName, "copies"}) disk().FailReadsOf(file, fail);
      if (fail) nodes_[0]->Start();
      TellAllAndWait();
    }
    EXPECT_TRUE(nodes_[0]->CopiesOnDisk() == copies);
    EXPECT_EQ(ReadStoredCatalog(disk()).ok(), is_own);
    EXPECT_EQ(report_.disk_failure.ok(), is_own);
    EXPECT_EQ(Read(0, version) == "101", is_own);
  }
}

// It was killed between the mark and the catalog of a founding that etcd then lost.
TEST_F(NodeDiskTest, AMarkAloneKeepsNoNodeFromTheClusterThatItHelpedToFound) {
  StartLeader();
  StartNodes();
  const Uid version = PublishMarked(100);
  Catalog blank = TestCatalog(infos_).catalog;
  blank.stamp.cluster = {};
  for (const bool has_blank_catalog : {false, true}) {
    SCOPED_TRACE(has_blank_catalog);
    nodes_[0]->Kill(/*power_cut=*/false);
    disk().Wipe();
    ASSERT_TRUE(!has_blank_catalog || WriteCatalogSnapshot(disk(), blank).ok());
    ASSERT_TRUE(MarkFolder(disk(), {7, 7}).ok());
    nodes_[0]->Start();
    TellAllAndWait();
    EXPECT_EQ(report_.disk_failure.message(), "");
    EXPECT_EQ(Read(0, version), "101");
    EXPECT_EQ(*ReadFolderMark(disk()), control_.catalog.stamp.cluster);
  }
}

TEST_F(NodeDiskTest, TheFolderMarkShowsThatADiskWithNoUsableCatalogIsTheClustersOwn) {
  StartLeader();
  StartNodes();
  PublishMarked(100);
  for (const bool is_damaged : {false, true}) {
    nodes_[0]->Kill(/*power_cut=*/false);
    const Uid version = PublishMarked(200);
    control_.RetireOldest();
    TellAllAndWait();
    if (is_damaged) disk().Corrupt(kCatalogSnapshotFile, 40);
    disk().FailReadsOf(kCatalogSnapshotFile, !is_damaged);
    Restart(0);
    TellAllAndWait();
    EXPECT_EQ(Read(0, version), "201");
    EXPECT_EQ(report_.stored, control_.catalog.stamp);
  }
}

TEST_F(NodeDiskTest, ItDoesSoThoughItsCopiesCouldBeAnyClusters) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[0]->Kill(/*power_cut=*/false);
  const Uid version = PublishMarked(200);
  control_.RetireOldest();
  TellAllAndWait();
  disk().FailReadsOf(kCatalogSnapshotFile, true);
  Restart(0);
  TellAllAndWait();
  ASSERT_EQ(Read(1, version), "201");
  EXPECT_EQ(Read(0, version), "201");
}

TEST_F(NodeDiskTest, RecordsThatNeverReadAgainAreReplacedOnceALeaderDoesWithoutThem) {
  StartLeader();
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const Uid old_disk = report_.witness.synced.disk;
  for (const char* file : {kCatalogSnapshotFile, Witness::kFileName}) disk().FailReadsOf(file, true);
  Restart(0);
  EXPECT_TRUE(nodes_[0]->agent().Ready().ok());
  EXPECT_EQ(Read(0, version), "101");
  EXPECT_EQ(report_.stored, control_.catalog.stamp);
  EXPECT_THAT(report_.vitals.troubles, Contains(HasSubstr("cannot read the witness record")));

  TellAllAndWait();
  EXPECT_FALSE(report_.witness.failing);
  EXPECT_NE(report_.witness.synced.disk, old_disk);
}

TEST_F(NodeDiskTest, ACatalogAndAListThatNeverReadAgainAreReplacedIfTheWitnessRecordIsTheClustersOwn) {
  StartLeader();
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  nodes_[0]->Kill(/*power_cut=*/false);
  const Witness::Record record{.state = report_.witness.synced, .catalog = Encode(control_.catalog)};
  ASSERT_TRUE(WriteCheckedFile(disk(), Witness::kFileName, AsText(Encode(record))).ok());
  for (const char* file : {"copies", kCatalogSnapshotFile}) disk().FailReadsOf(file, true);
  Restart(0);
  EXPECT_TRUE(nodes_[0]->agent().Ready().ok());
  EXPECT_EQ(Read(0, version), "101");
  EXPECT_EQ(report_.stored, control_.catalog.stamp);
  EXPECT_TRUE(disk().Open("segment-1").ok());
  simulator_.RunFor(70min);
  EXPECT_FALSE(disk().Open("segment-1").ok());
}

TEST_F(NodeDiskTest, TheLastReplicaServesThoughItsCatalogCannotBeRead) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  disk().FailReadsOf(kCatalogSnapshotFile, true);
  Restart(0);
  EXPECT_EQ(Read(0, version, {1, 10}), "101 missing");
}

TEST_F(NodeDiskTest, AShortageOfDescriptorsIsNoDamageAndNoFailureOfTheDisk) {
  options_.scrub_interval = 2s;
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const uint64_t corruptions = ShardMetrics::Get().corruptions.value();
  disk().FailOpens(true);
  simulator_.RunFor(kAmpleTime);
  EXPECT_TRUE(report_.disk_failure.ok());
  EXPECT_EQ(ShardMetrics::Get().corruptions.value(), corruptions);
}

TEST_F(NodeDiskTest, ADiskThatWritesButCannotReadIsFailing) {
  StartLeader();
  StartNodes();
  disk().FailReadsAfter(0);
  simulator_.RunFor(kAmpleTime);
  EXPECT_THAT(report_.disk_failure.message(), HasSubstr("cannot read"));
  EXPECT_GT(report_.disk_failing_for, kAmpleTime / 2);
}

TEST_F(NodeDiskTest, ACandidateOnADiskThatCannotReadIsNotDurable) {
  StartLeader();
  StartNodes();
  disk().FailReadsAfter(0);
  Seal(ChangeKind::kReplace, CountingRows(10, 100));
  ASSERT_EQ(report_.copies.size(), 1);
  EXPECT_EQ(report_.copies[0].state, CopyState::kFailed);
}

TEST_F(NodeDiskTest, AProbeThatFailedBeforeACandidateWasSealedDoesNotFailIt) {
  StartLeader();
  StartNodes();
  disk().FailSyncs(true);
  control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.command_count = 1;  // The node tries to store that at once.
  TellAll();
  simulator_.RunFor(kAmpleTime);
  ASSERT_FALSE(report_.disk_failure.ok());

  disk().FailSyncs(false);
  ASSERT_TRUE(Call(0, kWriteRows, Encode(control_.Rows())).ok());
  ASSERT_TRUE(Call(0, kFinishUpload, Encode(control_.Tally())).ok());
  control_.Seal();
  TellAll();
  ASSERT_TRUE(simulator_.RunUntil(
      kAmpleTime, [&] { return !report_.copies.empty() && report_.copies[0].state != CopyState::kWorking; }));
  EXPECT_EQ(report_.copies[0].state, CopyState::kHeld) << report_.copies[0].error.ToString();
}

TEST_F(NodeDiskTest, TheScrubKeepsItsIntervalHoweverManyVersionsShareRows) {
  options_.scrub_interval = 10s;
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(30'000, 100));
  for (uint64_t delta = 0; delta < 20; ++delta) Publish(ChangeKind::kPatch, CountingRows(1, delta));
  const uint64_t passes = ShardMetrics::Get().scrub_passes.value();
  simulator_.RunFor(10 * options_.scrub_interval);
  EXPECT_GE(ShardMetrics::Get().scrub_passes.value() - passes, 8 * nodes_.size());
}

TEST_F(NodeDiskTest, ADamagedFileThatCannotBeRewrittenIsAFailingDisk) {
  options_.scrub_interval = 2s;
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10'000, 100));
  disk().SetCapacity(disk().TotalBytes() + 5000 * kRecordBytes);
  disk().Corrupt("segment-1", 100);
  simulator_.RunFor(kAmpleTime);
  EXPECT_GT(report_.disk_failing_for, kAmpleTime / 2);
  disk().SetCapacity(std::nullopt);
  simulator_.RunFor(kAmpleTime);
  EXPECT_TRUE(report_.disk_failure.ok());
}

TEST_F(NodeDiskTest, AFullDiskDoesNotHideADamagedFile) {
  options_.scrub_interval = 2s;
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(1000, 100));
  disk().SetCapacity(0);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(report_.disk_failure.code(), Code::kNoSpace);
  disk().Corrupt("segment-1", 100);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(report_.disk_failure.code(), Code::kIoError);
  EXPECT_THAT(report_.disk_failure.message(), HasSubstr("damaged file"));
}

TEST_F(NodeDiskTest, TheLastReplicaStartsOnADiskThatCannotSync) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  disk().FailAfter(0);
  nodes_[0]->Start();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, version, {1, 10}), "101 missing");
  EXPECT_TRUE(Call(0, kGetView, Encode(GetViewRequest())).ok());
}

// Another program takes whatever room is freed.
TEST_F(NodeDiskTest, ALoneSurvivorWhoseDiskStayedFullNamesTheVersionThatItHas) {
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  const Uid second = Seal(ChangeKind::kReplace, CountingRows(10, 200));
  disk().SetCapacity(0);
  control_.Publish();
  TellAllAndWait();
  control_.RetireOldest();
  TellAllAndWait();
  for (const auto& node : nodes_) node->Kill(/*power_cut=*/false);
  nodes_[0]->Start();
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(Read(0, first), "version_unavailable");
  EXPECT_EQ(nodes_[0]->agent().catalog().stamp.published, 2);
  EXPECT_EQ(Read(0, second), "201");
}

TEST_F(NodeDiskTest, ARetirementFreesTheMemoryOfANodeWhoseDiskFails) {
  StartLeader();
  StartNodes();
  const Uid first = Publish(ChangeKind::kReplace, CountingRows(10'000, 100));
  const uint64_t one_version = report_.usage.memory_bytes;
  Publish(ChangeKind::kReplace, CountingRows(10'000, 200));
  disk().FailSyncs(true);
  control_.RetireOldest();
  TellAllAndWait();
  EXPECT_LT(report_.usage.memory_bytes, one_version * 3 / 2);
  EXPECT_TRUE(Keeps(first));
  disk().FailSyncs(false);
  simulator_.RunFor(kAmpleTime);
  EXPECT_FALSE(Keeps(first));
}

TEST_F(NodeDiskTest, TheSegmentsOfALostListMakeWayForARepairOnceTwoPeersConfirmTheirCopies) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10'000, 100));
  KillAll();
  disk().Corrupt("copies", 30);
  disk().SetCapacity(disk().TotalBytes() + 5000 * kRecordBytes);
  nodes_[1]->Start();
  Restart(0);
  EXPECT_TRUE(disk().Open("segment-1").ok());
  Restart(2);
  EXPECT_EQ(Read(0, version), "101");
}

TEST_F(NodeDiskTest, TheLastReplicaAnswersEveryReaderThoughItsCatalogIsDamaged) {
  StartNodes();
  const Uid version = Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  disk().Corrupt(kCatalogSnapshotFile, 40);
  Restart(0);
  EXPECT_EQ(Read(0, version, {1, 10}), "101 missing");
  const auto read_with = [&](const std::string& model) {
    return ShowReply(
        nodes_[0]->agent().read_path().Answer(CallFor(version, {1}), {}, {}, ModelScope({model})));
  };
  EXPECT_EQ(read_with(kDefaultModelName), "101");
  EXPECT_EQ(read_with("other"), "permission_denied");
}

TEST_F(NodeDiskTest, ItGivesANewReaderAMarkedViewToo) {
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  KillAll();
  Restart(0);
  ASSERT_TRUE(Call(0, kGetView, Encode(GetViewRequest())).ok());
  disk().Corrupt(kCatalogSnapshotFile, 40);
  Restart(0);
  const Result<Bytes> reply = Call(0, kGetView, Encode(GetViewRequest()));
  ASSERT_TRUE(reply.ok()) << reply.status().message();
  EXPECT_EQ(Decode<GetViewReply>(*reply)->view.value_or(View()).published, 1U);
  EXPECT_EQ(nodes_[0]->health(), Health::kCutOff);
}

TEST_F(NodeDiskTest, TwoNodesAreReadyWithoutALeaderOnlyOnTheWordOfMostWitnesses) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.witnesses = {{"b", disks_["b"]}, {"c", disks_["c"]}, {"gone", {9, 9}}};
  TellAllAndWait();
  leads_ = false;
  nodes_[2]->Kill(/*power_cut=*/false);
  for (const size_t node : {0, 1}) Restart(node);
  for (const size_t node : {0, 1})
    EXPECT_THAT(nodes_[node]->agent().Ready().message(), HasSubstr("still the newest"));
  Restart(2);
  for (const auto& node : nodes_) EXPECT_EQ(node->agent().Ready().message(), "");
}

TEST_F(NodeDiskTest, WitnessesThatCannotReadTheirDisksMakeNoNodeReady) {
  StartLeader();
  StartNodes();
  Publish(ChangeKind::kReplace, CountingRows(10, 100));
  control_.catalog.witnesses = {{"a", disks_["a"]}, {"b", disks_["b"]}, {"c", disks_["c"]}};
  TellAllAndWait();
  leads_ = false;
  KillAll();
  for (const size_t node : {1, 2}) nodes_[node]->disk().FailReadsAfter(0);
  for (const size_t node : {1, 2, 0}) Restart(node);
  EXPECT_THAT(nodes_[0]->agent().Ready().message(), HasSubstr("still the newest"));
  nodes_[1]->disk().FailReadsAfter(std::nullopt);
  simulator_.RunFor(kAmpleTime);
  EXPECT_EQ(nodes_[0]->agent().Ready().message(), "");
}

TEST_F(NodeDiskTest, TheScrubMendsTheWitnessRecord) {
  options_.scrub_interval = 2s;
  StartLeader();
  StartNodes();
  const WitnessState before = report_.witness.synced;
  disk().Corrupt(Witness::kFileName, 40);
  simulator_.RunFor(kAmpleTime);
  Restart(0);
  EXPECT_EQ(report_.witness.synced, before);
}

}  // namespace
}  // namespace sheaf::sim
