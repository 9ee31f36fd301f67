// What a client's errors, metrics and log say when something holds its lookups up.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "router/fake_cluster.h"

namespace sheaf {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::Pair;
using ::testing::UnorderedElementsAre;

class SayWhyTest : public testing::TestWithParam<LookupPath> {
 protected:
  static constexpr uint64_t kId = 12;

  Result<Outcome> Ask(Reader& reader, std::chrono::microseconds deadline, bool allow_partial = false,
                      const std::string& table = "a") {
    const uint32_t length = 1;
    std::array<std::byte, 8> row{};
    RowStatus status{};
    return reader.Lookup({.tables = {&table, 1},
                          .lengths = {&length, 1},
                          .ids = {&kId, 1},
                          .deadline = deadline,
                          .allow_partial = allow_partial},
                         Output{row, {&status, 1}});
  }
  // A busy machine has reasons of its own to be late, so this asks until the planted one is given.
  static void AwaitText(const std::function<std::string()>& read,
                        const testing::Matcher<std::string>& wanted) {
    std::string text = read();
    for (const Time give_up = Now() + 60s; !wanted.Matches(text) && Now() < give_up; text = read())
      std::this_thread::sleep_for(5ms);
    EXPECT_THAT(text, wanted);
  }
  std::string Failure() { return Ask(*client_, 12ms).status().ToString(); }
  std::string TakeLog() {
    const std::lock_guard lock(mutex_);
    return std::exchange(log_, {});
  }
  std::unique_ptr<Client> Connect() {
    for (int i = 0; i < 2; ++i) cluster_.AddRouter("unlisted", /*cache=*/false);
    return cluster_.Connect(
        {.threads = 2, .cache = false, .path = GetParam(), .log = [this](LogLevel, std::string_view text) {
           const std::lock_guard lock(mutex_);
           log_ += Cat(text, '\n');
         }});
  }

  const uint32_t shard_ = FakeCluster::ShardOf(kId);
  const std::string the_shard_ = Cat("replicas of shard ", shard_, ": ");
  std::mutex mutex_;
  std::string log_;
  FakeCluster cluster_;
  std::unique_ptr<Client> client_ = Connect();
};
INSTANTIATE_TEST_SUITE_P(EveryPath, SayWhyTest,
                         testing::Values(LookupPath::kAuto, LookupPath::kRouters, LookupPath::kDirect));

TEST_P(SayWhyTest, ADeadShardIsNamedWithItsNodesAtAShortDeadline) {
  const std::string address = cluster_.ReplicasOf(shard_)[0]->address();
  for (auto& node : cluster_.ReplicasOf(shard_)) node.reset();
  AwaitText([&] { return Failure(); },
            AllOf(testing::StartsWith("unavailable: "), HasSubstr(the_shard_), HasSubstr(address),
                  HasSubstr("unreachable: "), HasSubstr("Connection refused")));
}

TEST_P(SayWhyTest, AShardThatDoesNotAnswerIsNamedWithTheNodesAwaited) {
  for (auto& node : cluster_.ReplicasOf(shard_)) node->Hold(1);
  AwaitText([&] { return Failure(); }, AllOf(HasSubstr(the_shard_ + "node-"), HasSubstr("no reply for ")));
}

TEST_P(SayWhyTest, ASlowAnswerIsTracedToItsShard) {
  AwaitText(
      [&] {
        for (auto& node : cluster_.ReplicasOf(shard_)) node->Hold(1);
        auto answer = std::async(std::launch::async, [&] { return Ask(*client_, 60s); });
        while (cluster_.Total(&FakeNode::held_count) == 0) std::this_thread::sleep_for(1ms);
        std::this_thread::sleep_for(30ms);
        for (auto& node : cluster_.ReplicasOf(shard_)) node->Release();
        EXPECT_TRUE(answer.get().ok());
        return TakeLog();
      },
      testing::ContainsRegex(Cat("slow lookup of 1 IDs.*(of|waiting for) shard ", shard_)));
}

TEST_P(SayWhyTest, APartialAnswerIsTracedToTheShardThatItLacks) {
  for (auto& node : cluster_.ReplicasOf(shard_)) node->Hold(1);
  AwaitText(
      [&] { return Ask(*client_, 100ms, /*allow_partial=*/true).ok() ? TakeLog() : ""; },
      testing::ContainsRegex(Cat("partial: replicas of shard ", shard_, "|shard ", shard_, " in vain")));
  EXPECT_GT(client_->Metrics()->partial, 0);
}

TEST_P(SayWhyTest, MetricsCountThisClientsLookupsAlone) {
  ASSERT_TRUE(Ask(*cluster_.Connect({.path = GetParam()}), 60s).ok());
  for (int i = 0; i < 4; ++i) ASSERT_TRUE(Ask(*client_, 60s).ok());
  ASSERT_TRUE(Ask(*client_->Snapshot(1), 60s).ok());
  ASSERT_FALSE(Ask(*client_, 60s, false, "no_such").ok());
  ASSERT_FALSE(Ask(*client_, 0s).ok());

  const ClientMetrics metrics = *client_->Metrics();
  EXPECT_THAT(metrics.outcomes, UnorderedElementsAre(Pair(Code::kOk, 5), Pair(Code::kUnknownTable, 1),
                                                     Pair(Code::kInvalidArgument, 1)));
  EXPECT_EQ(metrics.latency.back().count, 5);
  EXPECT_GT(metrics.total_latency, 0us);
  EXPECT_EQ(metrics.ids, 5);
  EXPECT_EQ(metrics.cached_ids, 0);
}

TEST_P(SayWhyTest, MetricsShowEachLostPeerOnce) {
  const bool direct = GetParam() == LookupPath::kDirect;
  const std::string address = direct ? cluster_.nodes[0]->address() : cluster_.routers[0]->address();
  direct ? cluster_.nodes[0].reset() : cluster_.routers[0].reset();
  AwaitText(
      [&] {
        const ClientMetrics metrics = *client_->Metrics();
        EXPECT_THAT(metrics.peers, Contains(Field(&PeerMetrics::address, address)).Times(1));
        const auto lost = std::ranges::find(metrics.peers, address, &PeerMetrics::address);
        return lost != metrics.peers.end() && lost->state == PeerState::kUnreachable ? lost->detail : "";
      },
      HasSubstr("Connection refused"));
}

}  // namespace
}  // namespace sheaf
