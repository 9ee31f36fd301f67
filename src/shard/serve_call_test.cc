#include "shard/serve_call.h"

#include <gtest/gtest.h>

#include "model/shard_call.h"
#include "net/callers.h"

namespace sheaf {
namespace {

class OldRequest final : public Responder::Exchange {
 public:
  OldRequest(Result<Bytes>& reply, CallerMeter& meter)
      : Exchange(Now() - 1s, kReadRight), reply_(reply), meter_(meter) {}

  void Send(const Payload& payload) const override { reply_ = payload.bytes; }
  void Fail(const Status& error) const override { reply_ = error; }
  bool is_backlogged() const override { return false; }
  const ModelScope& models() const override { return models_; }
  std::string Who() const override { return "ranker"; }
  CallerMeter& meter() const override { return meter_; }

 private:
  Result<Bytes>& reply_;
  CallerMeter& meter_;
  ModelScope models_;
};

TEST(ServeCall, ALateCallIsRefusedInTheWayThatItsCallerUnderstands) {
  const ReadPath reads;
  const auto callers = std::make_shared<Callers>();
  CallerMeter meter;
  callers->Join(meter, {.name = "ranker"});
  EventLoop loop("serve");
  const auto ask = [&](const ShardCallHeader& header) {
    Result<Bytes> reply = Bytes();
    loop.Call([&] {
      ServeCall(reads, Bytes::Copy(std::as_bytes(std::span(&header, 1))),
                Responder(std::make_shared<OldRequest>(reply, meter)));
    });
    return reply;
  };
  EXPECT_EQ(ask({.remaining_us = 5000}).status().code(), Code::kDeadlineExceeded);
  EXPECT_EQ(ask({.share_sent = EncodeShare(1)}).status().code(), Code::kVersionUnavailable);

  const ShardCallHeader call{.remaining_us = 5000, .share_sent = EncodeShare(1)};
  const ShardReplyHeader late = *ShardReplyHeader::Parse(*ask(call), call);
  EXPECT_EQ(late.flags, ShardReplyHeader::kLate);
  EXPECT_GE(late.waited_us, 1'000'000);
}

}  // namespace
}  // namespace sheaf
