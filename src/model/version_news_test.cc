#include "model/version_news.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

constexpr Time kStart = Time() + 1h;

ShardCall CallFor(uint64_t number, uint16_t flags = ShardCallHeader::kIfCurrent) {
  return {.header = {.flags = flags, .number = number}};
}

class VersionNewsTest : public testing::Test {
 protected:
  void Serve(int calls, uint16_t flags = ShardCallHeader::kIfCurrent) {
    news_.Update(1, kStart);
    for (int call = 0; call < calls; ++call) ASSERT_FALSE(news_.Supersedes(CallFor(1, flags)));
  }

  // Returns the time since kStart.
  Duration CallUntilRequired(uint64_t version, const ShardCall& call) {
    Time now = kStart;
    while (news_.required() < version) {
      for (int i = 0; i < 10; ++i) EXPECT_FALSE(news_.Supersedes(call));
      news_.Update(news_.newest(), now = news_.due());
    }
    return now - kStart;
  }

  VersionNews news_;
};

TEST_F(VersionNewsTest, AServerWithFewClientsRequiresAVersionAtOnce) {
  Serve(3);
  Serve(100, /*flags=*/0);
  news_.Update(2, kStart);
  EXPECT_TRUE(news_.Supersedes(CallFor(1)));
  EXPECT_FALSE(news_.Supersedes(CallFor(1, /*flags=*/0)));
  EXPECT_EQ(news_.due(), kNever);
}

TEST_F(VersionNewsTest, ABusyServerTellsAtOnceAndRequiresEachVersionAfterItsOwnGrace) {
  Serve(100);
  news_.Update(2, kStart);
  news_.Update(3, kStart + 100ms);
  EXPECT_EQ(news_.newest(), 3);
  EXPECT_EQ(CallUntilRequired(2, CallFor(1)), VersionNews::kLongestGrace);
  EXPECT_EQ(news_.required(), 2);
  EXPECT_EQ(CallUntilRequired(3, CallFor(2)), VersionNews::kLongestGrace + 100ms);
  EXPECT_TRUE(news_.Supersedes(CallFor(2)));
}

TEST_F(VersionNewsTest, AGraceEndsOnceClientsHaveMoved) {
  Serve(100);
  news_.Update(2, kStart);
  EXPECT_FALSE(news_.Supersedes(CallFor(1)));
  EXPECT_EQ(CallUntilRequired(2, CallFor(2)), 2 * VersionNews::kWatch);
  EXPECT_EQ(news_.due(), kNever);
}

TEST_F(VersionNewsTest, APinnedReaderDoesNotProlongAGrace) {
  Serve(100);
  news_.Update(2, kStart);
  EXPECT_EQ(CallUntilRequired(2, CallFor(1, /*flags=*/0)), VersionNews::kWatch);
}

TEST_F(VersionNewsTest, AnOverdueVersionGetsNoGrace) {
  Serve(100);
  news_.Update(1, kStart, /*overdue=*/2);
  EXPECT_EQ(news_.newest(), 2);
  EXPECT_EQ(news_.required(), 2);
}

TEST_F(VersionNewsTest, AServerThatForgetsItsVersionsRequiresNoneAndThenCatchesUpAtOnce) {
  Serve(100);
  news_.Update(2, kStart);
  news_.Update(0, kStart);
  EXPECT_EQ(news_.required(), 0);
  EXPECT_EQ(news_.due(), kNever);
  news_.Update(2, kStart);
  EXPECT_EQ(news_.required(), 2);
}

}  // namespace
}  // namespace sheaf
