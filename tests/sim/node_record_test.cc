// Which catalogs a node takes when its witness record is ahead of its own.
#include <gtest/gtest-spi.h>

#include "shard/catalog_files.h"
#include "shard/restored_folder.h"
#include "sim/test_nodes.h"

namespace sheaf::sim {
namespace {

class NodeRecordTest : public NodeTest {
 protected:
  NodeRecordTest() {
    StartNodes();
    Publish(ChangeKind::kReplace, CountingRows(10, 100));
    for (const auto& each : nodes_) each->Kill(/*power_cut=*/false);
  }

  SimNode& node() { return *nodes_[0]; }

  void WriteRecord(const Catalog& catalog) {
    const Witness::Record record{{{5, 5}, catalog.stamp.ballot(), catalog.stamp}, Encode(catalog)};
    ASSERT_TRUE(WriteCheckedFile(node().disk(), Witness::kFileName, AsText(Encode(record))).ok());
  }

  bool Takes(const Catalog& catalog) {
    control_.catalog = catalog;
    TellAll();
    simulator_.RunFor(kAmpleTime);
    return node().agent().catalog().stamp == control_.catalog.stamp;
  }

  Catalog UnderNextLeader(uint64_t epoch) const {
    Catalog catalog = control_.catalog;
    catalog.lineage.Succeed(catalog.stamp);
    catalog.stamp.revision.epoch = epoch;
    return catalog;
  }
};

TEST_F(NodeRecordTest, ItTakesNoneOfAHistoryThatTheRecordHasLeftBehind) {
  const Catalog left_behind = UnderNextLeader(10);
  const Catalog witnessed = UnderNextLeader(20);
  WriteRecord(witnessed);
  Restart(0);
  EXPECT_FALSE(Takes(left_behind));
  EXPECT_TRUE(Takes(witnessed));
}

TEST_F(NodeRecordTest, ARestoredNodeTakesNoPeersLaterSnapshot) {
  ASSERT_TRUE(StampFolder(node().disk(), {7, 7}).ok());
  Restart(0);
  Catalog later = control_.catalog;
  ASSERT_TRUE(Refound(later, {7, 7}).ok());
  EXPECT_FALSE(Takes(later));
  later.just_restored = false;
  EXPECT_TRUE(Takes(later));
}

// The node has sealed a candidate, and the cluster goes on from a catalog that is older than that.
class AbandonedCandidateTest : public NodeRecordTest {
 protected:
  AbandonedCandidateTest() {
    control_.catalog.lineage.branches = {{.ballot = {1, 0}}};
    Restart(0);
    TellAll();
    earlier_ = control_.catalog;
    candidate_ = {Seal(ChangeKind::kReplace, CountingRows(10, 200)), 0};
    EXPECT_TRUE(IsKept());
  }

  void GoOnWithoutIt() {
    Catalog resumed = earlier_;
    resumed.lineage.Succeed(earlier_.stamp);
    resumed.lineage.branches.push_back(
        {earlier_.stamp, {5, 0}, earlier_.next_serial, earlier_.next_serial + 100});
    resumed.next_serial += 100;
    resumed.stamp.revision.epoch = 5;
    ASSERT_TRUE(Takes(resumed));
    for (const uint64_t value : {300, 400}) Publish(ChangeKind::kReplace, CountingRows(10, value));
    simulator_.RunFor(1h);
  }

  bool IsKept() { return node().CopiesOnDisk().contains(candidate_); }

  Catalog earlier_;
  CopyKey candidate_;
};

// Open, since the node cannot tell it from the next: journal/bugs/late-node-keeps-abandoned-candidate.md.
TEST_F(AbandonedCandidateTest, KnownGapItIsFreed) {
  GoOnWithoutIt();
  const bool is_kept = IsKept();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_kept), "is_kept");
}

TEST_F(AbandonedCandidateTest, ItIsKeptIfItWasPublishedWhileTheNodeWasAway) {
  node().Kill(/*power_cut=*/false);
  control_.Publish();
  Restart(0);
  GoOnWithoutIt();
  EXPECT_TRUE(IsKept());
}

TEST_F(NodeRecordTest, AStampHoldsThoughOnlyTheRecordHadTheCluster) {
  node().disk().Wipe();
  ASSERT_TRUE(WriteCatalogSnapshot(node().disk(), Catalog()).ok());
  WriteRecord(control_.catalog);
  ASSERT_TRUE(StampFolder(node().disk(), {7, 7}).ok());
  Restart(0);
  EXPECT_FALSE(Takes(control_.catalog));
  EXPECT_EQ(node().catalogs().DiskFits().message(), "");
}

}  // namespace
}  // namespace sheaf::sim
