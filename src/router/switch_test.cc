// When readers that have heard of a version start to read it.
#include <gtest/gtest.h>

#include <future>
#include <numeric>
#include <thread>

#include "router/fake_cluster.h"

namespace sheaf {
namespace {

class SwitchTest : public testing::TestWithParam<LookupPath> {
 protected:
  static constexpr int kRankers = 6;
  static constexpr uint32_t kIds = 50;

  SwitchTest() {
    std::iota(ids_.begin(), ids_.end(), 0);
    cluster_.AddRouter();
    for (int i = 0; i < kRankers; ++i) rankers_.push_back(cluster_.Connect({.path = GetParam()}));
    EXPECT_EQ(RankersOn(1), kRankers);
    NameMoment(1h);
    cluster_.Publish();
  }

  void NameMoment(Duration left) {
    for (const auto& node : cluster_.nodes) node->SetCutOvers({{2, left / 1us}});
  }

  int64_t RankersOn(uint64_t version) {
    std::vector<std::byte> rows(kIds * FakeRowBytes("a"));
    std::vector<RowStatus> statuses(kIds);
    return std::ranges::count(rankers_, version, [&](const auto& ranker) {
      return ranker->Lookup(request_, Output{rows, statuses})->version;
    });
  }

  // As gRPC's callers get it.
  uint64_t RoutersOwnVersion() {
    const auto version = std::make_shared<std::promise<uint64_t>>();
    std::future<uint64_t> answered = version->get_future();
    cluster_.routers[0]->Lookup(request_, 0,
                                [version](const Answer& answer) { version->set_value(answer.version()); });
    return answered.get();
  }

  void ExpectAllToWaitForTheMoment() {
    EXPECT_EQ(RankersOn(2), 0);
    EXPECT_EQ(RoutersOwnVersion(), 1);
    NameMoment(1s);
    for (const Time give_up = Now() + 60s; RankersOn(2) < kRankers || RoutersOwnVersion() < 2;) {
      ASSERT_LT(Now(), give_up);
      std::this_thread::sleep_for(10ms);
    }
  }

  FakeCluster cluster_;
  std::vector<std::unique_ptr<Client>> rankers_;
  const std::array<std::string, 1> tables_ = {"a"};
  const std::array<uint32_t, 1> lengths_ = {kIds};
  std::array<uint64_t, kIds> ids_{};
  const Request request_{.tables = tables_, .lengths = lengths_, .ids = ids_, .deadline = 60s};
};

TEST_P(SwitchTest, NoRankerSwitchesEarlyHoweverOftenItHearsOrHedges) {
  for (const Time end = Now() + CutOverPlan::kLongestGrace; Now() < end;) ASSERT_EQ(RankersOn(2), 0);
  for (size_t replica = 0; replica < FakeCluster::kReplicas; ++replica) {
    for (uint32_t shard = 0; shard < FakeCluster::kShards; ++shard)
      cluster_.ReplicasOf(shard)[replica]->Hold(1);
    EXPECT_EQ(RankersOn(2), 0);
    for (const auto& node : cluster_.nodes) node->Release();
  }
  ExpectAllToWaitForTheMoment();
}

TEST_P(SwitchTest, NorDoesOneWhosePollBringsTheView) {
  std::this_thread::sleep_for(kCallerWindow + 1s);
  ExpectAllToWaitForTheMoment();
}

INSTANTIATE_TEST_SUITE_P(Paths, SwitchTest,
                         testing::Values(LookupPath::kAuto, LookupPath::kRouters, LookupPath::kDirect));

}  // namespace
}  // namespace sheaf
