#include "model/shard_call.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

Buffer CallForOneId(uint16_t header_bytes, uint64_t id) {
  const ShardCallHeader header{
      .header_bytes = header_bytes, .id_count = 1, .section_count = 1, .patience_us = 9, .share_sent = 7};
  Buffer call(header_bytes + sizeof id + sizeof(CallSection));
  Store(call.data(), header);
  Store(call.data() + header_bytes, id);
  Store(call.data() + header_bytes + sizeof id, CallSection{3, 1});
  return call;
}

TEST(ShardCall, AHeaderMayBeThatOfTheLastReleaseOrOfALaterOne) {
  for (const uint16_t header_bytes : {56, 64, 80}) {
    const Buffer payload = CallForOneId(header_bytes, UINT64_MAX);
    const Result<ShardCall> call = ShardCall::Parse(payload.span());
    ASSERT_TRUE(call.ok());
    EXPECT_EQ(call->header.share_sent, header_bytes == 56 ? 0 : 7);
    EXPECT_EQ(call->ids[0], UINT64_MAX);
    EXPECT_EQ(call->sections[0].table, 3);
    EXPECT_EQ(IdsIn(payload.span()), 1);
    EXPECT_EQ(PatienceOf(payload.span()), 9us);
    for (size_t size = 0; size < payload.size(); ++size)
      EXPECT_FALSE(ShardCall::Parse(Bytes::Copy(payload.span().first(size))).ok());
  }
  EXPECT_FALSE(ShardCall::Parse(CallForOneId(48, 1).span()).ok());
}

TEST(ShardCall, OnlyACallThatSaysItsShareTakesALateReply) {
  const ShardCallHeader call{.id_count = 5, .share_sent = EncodeShare(1)};
  const Bytes reply = ShardReplyHeader::LateReply(call, 3ms, {.share = EncodeShare(0)});
  const Result<ShardReplyHeader> header = ShardReplyHeader::Parse(reply, call);
  ASSERT_TRUE(header.ok());
  EXPECT_EQ(header->flags, ShardReplyHeader::kLate);
  EXPECT_LT(DecodeShare(header->advice.share), 0.001);
  EXPECT_FALSE(ShardReplyHeader::Parse(reply, {.id_count = 5}).ok());
}

}  // namespace
}  // namespace sheaf
