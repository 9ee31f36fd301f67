#include "batch/batch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using enum RowStatus;

// One table, "t", whose one-byte rows are their IDs.
class BatchTest : public testing::Test {
 protected:
  static VersionPtr MakeVersion() {
    const VersionView version{
        .manifest = {.number = 1, .identity = {1, 1}, .tables = {{"t", {1, ElementType::kUint8}}}},
        .holders = {{0}}};
    return std::make_shared<const VersionRoutes>(version, std::vector<PeerId>{0});
  }

  void AddAndRoute(const std::vector<uint64_t>& ids) {
    const auto length = static_cast<uint32_t>(ids.size());
    ASSERT_TRUE(
        batch_->Add(PendingLookup({.tables = tables_, .lengths = {&length, 1}, .ids = ids}, Time(), nullptr))
            .ok());
    BatchPath path;
    path.routed[Group::kWide] = true;
    batch_->Plan(path);
  }

  // As a router does that lacks the shard of the ID `lacking`.
  void Reply(size_t number, std::optional<uint64_t> lacking = std::nullopt) {
    const Bytes payload = batch_->Encode(number, 1s, 0s);
    const ShardCall call = *ShardCall::Parse(payload);
    ShardReplyHeader header = ShardReplyHeader::For(call.header, 1);
    header.flags = lacking ? ShardReplyHeader::kPartial : 0;
    std::string reply(AsText(std::as_bytes(std::span(&header, 1))));
    for (const uint64_t id : call.ids) reply += static_cast<char>(id == lacking ? 0 : id);
    for (const uint64_t id : call.ids) reply += static_cast<char>(id == lacking ? kUnavailable : kFound);
    ASSERT_TRUE(batch_->Accept(number, Bytes::Copy(AsBytes(reply))).ok());
  }

  static std::vector<RowStatus> StatusesOf(const Answer& answer) {
    std::vector<std::byte> rows(answer.row_bytes());
    std::vector<RowStatus> statuses(rows.size());
    EXPECT_TRUE(answer.CopyTo(rows, statuses).ok());
    return statuses;
  }

  const std::vector<std::string> tables_ = {"t"};
  std::shared_ptr<Batch> batch_ =
      std::make_shared<Batch>(MakeVersion(), nullptr, ShardCallHeader::kAllowPartial);
};

TEST_F(BatchTest, AWholeReplyReplacesAPartialOne) {
  AddAndRoute({1, 2});
  Reply(0, 2);
  Reply(0);
  const AnswerPtr answer = batch_->AnswerOf(0);
  EXPECT_TRUE(answer->complete());
  EXPECT_THAT(StatusesOf(*answer), ElementsAre(kFound, kFound));
}

TEST_F(BatchTest, AnAnswerThatIsHeldDoesNotChangeWhenAnotherReplyComes) {
  AddAndRoute({1, 2});
  Reply(0, 3);
  const AnswerPtr answer = batch_->AnswerOf(0);
  Reply(0, 2);
  EXPECT_TRUE(answer->complete());
  EXPECT_THAT(StatusesOf(*answer), ElementsAre(kFound, kFound));
}

TEST_F(BatchTest, ALargeLookupIsSplitIntoCallsThatServersAcceptAndOnlyUnansweredOnesAreUnavailable) {
  std::vector<uint64_t> ids(kMaxCallIds + 10);
  std::iota(ids.begin(), ids.end(), 0);
  AddAndRoute(ids);
  ASSERT_EQ(batch_->call_count(), 2);
  Reply(0);
  const AnswerPtr answer = batch_->AnswerOf(0);
  EXPECT_FALSE(answer->complete());
  EXPECT_EQ(std::ranges::count(StatusesOf(*answer), kUnavailable), 10);
}

}  // namespace
}  // namespace sheaf
