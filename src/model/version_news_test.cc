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
  EXPECT_FALSE(news_.Supersedes(CallFor(1)));
  ASSERT_EQ(news_.due(), kStart + VersionNews::kGrace);
  news_.Update(3, news_.due());
  EXPECT_EQ(news_.required(), 2);
  news_.Update(3, news_.due());
  EXPECT_TRUE(news_.Supersedes(CallFor(2)));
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
