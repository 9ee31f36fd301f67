#include "control/test_cluster.h"
#include "planner/sizing.h"

namespace sheaf {
namespace {

class Parking : public testing::Test {
 protected:
  static constexpr uint64_t kRows = 10'000'000;

  Parking() {
    cluster_.rows_in_next_table = kRows;
    Publish();
    const Manifest manifest = cluster_.Saved().Current()->manifest;
    share_ = static_cast<double>(ShardMemory(manifest.plan, manifest.tables, 0));
  }

  // Returns how many copies shard 0 has when the publish is confirmed.
  int Publish(ChangeKind change = ChangeKind::kReplace) {
    BeginDraft request = TestCluster::Replace(Cat("key", ++number_));
    request.tables[0].change = change;
    request.tables[0].upserts = change == ChangeKind::kReplace ? kRows : 0;
    const DraftRef draft = *cluster_.Write(request);
    for (auto& [name, node] : cluster_.nodes) {
      if (change == ChangeKind::kReplace && node.refusal.ok())
        node.memory_bytes += static_cast<uint64_t>(share_);
    }
    EXPECT_THAT(cluster_.Commit(draft), IsVersion(number_));
    int copies = 0;
    for (const auto& [name, node] : cluster_.nodes)
      copies += node.refusal.ok() && cluster_.Holds(name, number_, 0) ? 1 : 0;
    return copies;
  }

  void SetShares(FakeNode& node, double used, double limit) const {
    node.memory_bytes = static_cast<uint64_t>(used * share_);
    node.memory_limit_bytes = static_cast<uint64_t>(limit * share_);
  }

  void SetAllShares(double used, double limit) {
    for (auto& [name, node] : cluster_.nodes) SetShares(node, used, limit);
  }

  void AddSparesThatRefuse(int count, double used) {
    for (int i = 0; i < count; ++i) {
      FakeNode& spare = cluster_.AddNode(Cat("spare", i));
      spare.refusal = {Code::kNoSpace, "short of memory by 7 bytes"};
      SetShares(spare, used, 3);
    }
  }

  void PinFirst() {
    ASSERT_TRUE(cluster_
                    .CallOnce(kChangeVersion,
                              ChangeVersion{.number = 1,
                                            .action = VersionAction::kPin,
                                            .ticket = {Uid::New(), cluster_.GetStatus().command_count}})
                    .ok());
  }

  void LoseReplica() {
    cluster_.nodes["s0r0"].running = false;
    cluster_.Run(5s);
  }

  TestCluster cluster_;
  uint64_t number_ = 0;
  double share_ = 0;
};

TEST_F(Parking, SparesThatRefuseDoNotUseUpTheTries) {
  AddSparesThatRefuse(6, /*used=*/0);
  LoseReplica();
  EXPECT_EQ(Publish(), 3);
}

TEST_F(Parking, ANodeWithRoomIsFoundBehindManyFullSpares) {
  AddSparesThatRefuse(30, /*used=*/2.5);
  LoseReplica();
  EXPECT_EQ(Publish(), 3);
}

TEST_F(Parking, LeavesASeatedNodeTheRoomOfAPinnedVersion) {
  PinFirst();
  Publish();
  SetAllShares(2, 4.4);
  LoseReplica();
  EXPECT_EQ(Publish(), 2);
  SetAllShares(3, 5.4);
  cluster_.Run(1s);
  EXPECT_EQ(Publish(), 3);
}

TEST_F(Parking, APinThatTakesNoMemoryCostsNoCopy) {
  PinFirst();
  Publish(ChangeKind::kPatch);
  Publish(ChangeKind::kPatch);
  SetAllShares(1, 4.4);
  LoseReplica();
  EXPECT_EQ(Publish(ChangeKind::kPatch), 3);
}

TEST(ParkingForAZone, CountsEveryShardThatOneDraftBringsANode) {
  constexpr uint32_t kShards = 4;
  for (const bool dies_before_the_draft : {true, false}) {
    TestCluster cluster(kShards);
    BeginDraft request = TestCluster::Replace("first");
    request.tables[0].upserts = cluster.rows_in_next_table = 10'000'000;
    ASSERT_THAT(cluster.Publish(request), IsVersion(1));
    const Manifest manifest = cluster.Saved().Current()->manifest;
    const uint64_t share = ShardMemory(manifest.plan, manifest.tables, 0);
    for (auto& [name, node] : cluster.nodes) node.memory_limit_bytes = share * (name == "s0r0" ? 9 : 7) / 2;
    const auto lose_zone = [&] {
      for (auto& [name, node] : cluster.nodes) node.running = !name.ends_with("r2");
    };
    if (dies_before_the_draft) lose_zone();
    cluster.Run(5s);
    request.key = "second";
    const DraftRef draft = *cluster.Write(request);
    lose_zone();
    ASSERT_THAT(cluster.Commit(draft), IsVersion(2));
    int copies = 0;
    for (uint32_t shard = 0; shard < kShards; ++shard) copies += cluster.Holds("s0r0", 2, shard) ? 1 : 0;
    EXPECT_EQ(copies, 2) << dies_before_the_draft;
  }
}

TEST_F(Parking, GoesOnAfterSixteenRefusalsByNodesThatReportRoom) {
  AddSparesThatRefuse(16, /*used=*/0);
  LoseReplica();
  EXPECT_EQ(Publish(), 3);
}

// The second rebuild from here needs four shares, beside the parked copy of version 2.
TEST_F(Parking, LeavesRoomForAPinnedVersionThatIsStillAmongTheNewest) {
  PinFirst();
  SetAllShares(1, 4.4);
  LoseReplica();
  EXPECT_EQ(Publish(), 2);
}

TEST_F(Parking, ANodeThatHasTheBaseIsChargedOnlyForWhatTheDraftWrites) {
  LoseReplica();
  SetAllShares(1, 4.4);
  ASSERT_EQ(Publish(ChangeKind::kPatch), 3);
  const std::string stand_in = cluster_.Saved().Current()->holders[0].back();
  BeginDraft small = TestCluster::Replace("small", {"b"});
  small.tables[0].upserts = cluster_.rows_in_next_table = 100;
  ASSERT_THAT(cluster_.Publish(small), IsVersion(3));
  EXPECT_TRUE(cluster_.Holds(stand_in, 3, 0));
}

TEST_F(Parking, ADryRunLeavesOtherModelsTheRoomForTheirDeltas) {
  BeginDraft request = TestCluster::Replace("dry");
  request.model = "other";
  request.dry_run = true;
  request.tables[0].upserts = kRows;
  for (const auto& [limit, code] : {std::pair(2.05, Code::kNoSpace), std::pair(3.0, Code::kOk)}) {
    SetAllShares(1, limit);
    cluster_.Run(1s);
    EXPECT_EQ(cluster_.Call<DraftStatus>(kBeginDraft, request)->error.code(), code);
  }
}

TEST_F(Parking, FillsNoDiskOfASpareAndLeavesASeatedNodeTheDiskForItsRebuild) {
  for (auto& [name, node] : cluster_.nodes) node.free_disk_bytes = static_cast<uint64_t>(2.5 * share_);
  cluster_.AddNode("spare").free_disk_bytes = static_cast<uint64_t>(share_ / 2);
  LoseReplica();
  EXPECT_EQ(Publish(ChangeKind::kPatch), 2);
  cluster_.nodes["s1r0"].free_disk_bytes = static_cast<uint64_t>(4.5 * share_);
  cluster_.Run(1s);
  EXPECT_EQ(Publish(ChangeKind::kPatch), 3);
}

}  // namespace
}  // namespace sheaf
