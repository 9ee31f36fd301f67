// Release 0.1.0 could drop a version's deletes from the files of all its replicas, while they served it
// rightly from memory. tests/upgrade/spoilt.py has that release do it.
#include <gtest/gtest-spi.h>

#include "sim/test_nodes.h"
#include "store/list_file.h"

namespace sheaf::sim {
namespace {

class SpoiltFilesTest : public NodeTest {
 protected:
  // The second version lacks the ID 0, which its files then bring back.
  void SetUp() override {
    StartNodes();
    TestRows rows = CountingRows(100, 1000);
    const Uid first = Publish(ChangeKind::kReplace, rows);
    rows.erase(0);
    version_ = Publish(ChangeKind::kReplace, rows);
    for (const auto& node : nodes_) {
      SpeltList list = SpeltList::Of(*ReadCopyList(node->disk()));
      const auto chain_of = [&](const Uid& version) -> std::vector<Layer>& {
        return std::ranges::find(list.copies, CopyKey{version, 0}, &SpeltList::Record::key)->chains[0];
      };
      chain_of(version_).insert(chain_of(version_).begin(), chain_of(first).front());
      ASSERT_TRUE(WriteCheckedFile(node->disk(), kCopyListFileName, AsText(Encode(list))).ok());
    }
  }

  void RestartTogether() {
    for (const auto& node : nodes_) node->Kill(/*power_cut=*/true);
    for (const auto& node : nodes_) node->Start();
    simulator_.RunFor(kAmpleTime);
  }

  static constexpr const char* kRight = "missing 1001";
  Uid version_;
};

TEST_F(SpoiltFilesTest, ARollingUpgradeMendsEachFromAPeerThatStillRuns) {
  for (const auto& node : nodes_) {
    const uint64_t repairs = ShardMetrics::Get().repairs.value();
    node->Kill(/*power_cut=*/false);
    node->Start();
    for (Duration waited{}; !node->agent().Ready().ok(); waited += 1ms) {
      ASSERT_LT(waited, kAmpleTime) << node->agent().Ready().message();
      simulator_.RunFor(1ms);
    }
    EXPECT_TRUE(node->Serves({version_, 0}));
    EXPECT_EQ(ShardMetrics::Get().repairs.value(), repairs + 1);
  }
  RestartTogether();
  for (size_t node = 0; node < nodes_.size(); ++node) EXPECT_EQ(Read(node, version_, {0, 1}), kRight);
}

TEST_F(SpoiltFilesTest, KnownGapTheVersionIsLostIfAllStopTogether) {
  RestartTogether();
  const std::string answer = Read(0, version_, {0, 1});
  EXPECT_THAT(answer, testing::AnyOf(kRight, kRefused));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, kRight), "answer");
}

}  // namespace
}  // namespace sheaf::sim
