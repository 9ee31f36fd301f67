#include <gtest/gtest.h>

#include "control/test_cluster.h"

namespace sheaf {
namespace {

BeginDraft Replace(const std::string& key) { return TestCluster::Replace(key, {"a"}); }

class GraceTest : public testing::Test {
 protected:
  // The moments that the nodes are told of with the version, in ms from when the first hears. -1 for none.
  std::set<int64_t> MomentsOf(const BeginDraft& request, uint64_t rows = 1) {
    cluster_.Run(2s);
    const uint64_t number = cluster_.Saved().next_number;
    const DraftRef draft{cluster_.Call<DraftStatus>(kBeginDraft, request)->id, request.key, request.model};
    EXPECT_TRUE(cluster_.Call<DraftStatus>(kFinishPart, FinishPart{draft, 0, {{1, number}, rows}}).ok());
    cluster_.RunUntilProposed(draft);
    std::set<std::string> told;
    std::set<int64_t> moments;
    Time first = kNever;
    cluster_.RunUntil([&] {
      for (const auto& [name, node] : cluster_.nodes) {
        if (node.known.stamp.published != number || !told.insert(name).second) continue;
        first = std::min(first, cluster_.now);
        const CutOverTimes& times = node.last_reply.cut_overs;
        moments.insert(times.empty() ? -1 : (cluster_.now + (times.at(number) * 1us) - first) / 1ms);
      }
      return told.size() == cluster_.nodes.size();
    });
    return moments;
  }

  const std::set<int64_t> none_ = {-1};
  TestCluster cluster_{/*shards=*/20};
  uint32_t& clients_of_one_node_ = cluster_.nodes.at("s3r1").clients;
};

TEST_F(GraceTest, EveryNodeIsToldOneMomentThoughOnlyOneHasClients) {
  clients_of_one_node_ = 50;
  EXPECT_EQ(MomentsOf(Replace("first")), none_);
  EXPECT_THAT(MomentsOf(Replace("many")), testing::ElementsAre(testing::Gt(1400)));
  clients_of_one_node_ = 1;
  EXPECT_THAT(MomentsOf(Replace("one")),
              testing::ElementsAre(testing::AllOf(testing::Gt(400), testing::Lt(500))));
}

TEST_F(GraceTest, ASmallDeltasIsShortAndWaitsForNoRoutersCache) {
  clients_of_one_node_ = 50;
  EXPECT_EQ(MomentsOf(Replace("first")), none_);
  const auto delta = [](const std::string& key) {
    return BeginDraft{.key = key, .tables = {{"a", ChangeKind::kPatch}}};
  };
  EXPECT_THAT(MomentsOf(delta("large"), 1'000'000), testing::ElementsAre(testing::Gt(1400)));
  cluster_.router_version = cluster_.router_filled = 2;
  EXPECT_THAT(MomentsOf(delta("small"), 100'000),
              testing::Each(testing::AllOf(testing::Gt(150), testing::Lt(250))));
}

TEST_F(GraceTest, ThereIsNoneForAVersionThatNoClientWillSwitchTo) {
  EXPECT_EQ(MomentsOf(Replace("first")), none_);
  EXPECT_EQ(MomentsOf(Replace("idle")), none_);
  clients_of_one_node_ = 50;
  BeginDraft held = Replace("held");
  held.hold = true;
  EXPECT_EQ(MomentsOf(held), none_);
  BeginDraft unread = Replace("unread");
  unread.model = "other";
  EXPECT_EQ(MomentsOf(unread), none_);
}

}  // namespace
}  // namespace sheaf
