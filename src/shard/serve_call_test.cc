#include "shard/serve_call.h"

#include <gtest/gtest.h>

#include <thread>

#include "model/shard_call.h"
#include "net/rpc_client.h"

namespace sheaf {
namespace {

TEST(ServeCall, ALateCallIsRefusedInTheWayThatItsCallerUnderstands) {
  const ReadPath reads;
  EventLoop loop("serve");
  Server server(loop, Security::Insecure());
  server.Handle(kShardCall, kReadRight, [&](Bytes call, Responder responder) {
    std::this_thread::sleep_for(20ms);
    ServeCall(reads, std::move(call), std::move(responder));
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  BlockingRpc rpc(Security::Insecure());
  const auto ask = [&](const ShardCallHeader& header) {
    return rpc.Call(server.address(), kShardCall, Bytes::Copy(std::as_bytes(std::span(&header, 1))), 1h);
  };
  EXPECT_EQ(ask({.remaining_us = 5000}).status().code(), Code::kDeadlineExceeded);
  EXPECT_EQ(ask({.share_sent = EncodeShare(1)}).status().code(), Code::kVersionUnavailable);

  const ShardCallHeader call{.remaining_us = 5000, .share_sent = EncodeShare(1)};
  const ShardReplyHeader late = *ShardReplyHeader::Parse(*ask(call), call);
  EXPECT_EQ(late.flags, ShardReplyHeader::kLate);
  EXPECT_GE(late.waited_us, 20'000);
}

}  // namespace
}  // namespace sheaf
