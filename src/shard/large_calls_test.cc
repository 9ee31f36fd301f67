#include "shard/large_calls.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "model/read_messages.h"
#include "model/shard_call.h"
#include "net/rpc_client.h"
#include "shard/serve_call.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;

TEST(LargeCalls, ACallIsLargeOnlyAmongSmallerOnes) {
  for (const size_t usual : {1, 1000, 10'000}) {
    LargeCalls<int> calls;
    for (int i = 0; i < 200; ++i) calls.IsLarge(usual);
    EXPECT_FALSE(calls.IsLarge(usual * 3 / 2));
    EXPECT_EQ(calls.IsLarge(usual * 5), usual > 1);
  }
}

TEST(LargeCalls, ARoundServesOneOrAsMuchAsTheSmallOnesHad) {
  LargeCalls<int> calls;
  for (int call = 0; call < 5; ++call) EXPECT_EQ(calls.PutOff(call, 5000), call == 0);
  std::vector<int> served;
  const auto serve = [&](int call) {
    served.push_back(call);
    return true;
  };
  EXPECT_TRUE(calls.ServeRound(serve));
  EXPECT_THAT(served, ElementsAre(0));
  for (int i = 0; i < 150; ++i) ASSERT_FALSE(calls.IsLarge(100));
  EXPECT_TRUE(calls.ServeRound(serve));
  EXPECT_THAT(served, ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(calls.ServeRound(serve));
}

TEST(LargeCalls, ThoseOfABackloggedConnectionWaitInOrderAndHoldNoOtherUp) {
  LargeCalls<int> calls;
  for (int call = 0; call < 3; ++call) calls.PutOff(call, 5000);
  std::vector<int> served;
  int least = 2;
  const auto serve = [&](int call) {
    if (call >= least) served.push_back(call);
    return call >= least;
  };
  EXPECT_FALSE(calls.ServeRound(serve));
  least = 0;
  for (bool more = calls.Unblock(); more;) more = calls.ServeRound(serve);
  EXPECT_THAT(served, ElementsAre(2, 0, 1));
}

// The calls are all handed over in one turn. The node has no rows, so each reply is a refusal.
TEST(LargeCalls, AThreadAnswersTheSmallCallsOfATurnFirstAndThenAllTheLarge) {
  const std::vector<uint32_t> sizes = {5000, 6000, 1, 7000, 2};
  const ReadPath reads;
  std::vector<std::pair<Bytes, Responder>> read;
  std::vector<uint32_t> answered;
  std::promise<void> done;
  EventLoop loop("serve");
  Server server(loop, Security::Insecure({.role = Role::kShard}));
  server.Handle(kShardCall, kReadRight, [&](Bytes call, Responder responder) {
    read.emplace_back(std::move(call), std::move(responder));
    if (read.size() < sizes.size()) return;
    for (const auto& [payload, caller] : std::exchange(read, {})) ServeCall(reads, payload, caller);
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());

  RpcClient client(loop, Security::Insecure());
  loop.Call([&] {
    for (const uint32_t ids : sizes) {
      std::vector<ShardCallHeader> call(1 + (ids / 4), {.id_count = ids});
      call.emplace_back();
      client.Call(server.address(), kShardCall, Bytes::Copy(std::as_bytes(std::span(call))), 1min,
                  [&, ids](const Result<Bytes>&) {
                    answered.push_back(ids);
                    if (answered.size() == sizes.size()) done.set_value();
                  });
    }
  });
  done.get_future().wait();
  EXPECT_THAT(answered, ElementsAre(1, 2, 5000, 6000, 7000));
}

}  // namespace
}  // namespace sheaf
