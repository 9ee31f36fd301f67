#include "model/version_news.h"

#include <gtest/gtest.h>

#include "model/client_count.h"

namespace sheaf {
namespace {

constexpr Time kStart = Time() + 1h;

class VersionNewsTest : public testing::Test {
 protected:
  VersionNewsTest() { news_.Update(1, plan_, kStart); }

  CutOverPlan plan_;
  VersionNews news_;
};

TEST_F(VersionNewsTest, AVersionWithNoMomentIsRequiredAtOnce) {
  news_.Update(2, plan_, kStart);
  EXPECT_EQ(news_.required(), 2);
  EXPECT_EQ(news_.due(), kNever);
}

TEST_F(VersionNewsTest, AServerTellsAtOnceAndRequiresEachVersionAfterItsOwnMoment) {
  plan_.Hear({{2, 1'000'000}, {3, 1'100'000}}, kStart);
  news_.Update(4, plan_, kStart);
  EXPECT_EQ(news_.newest(), 4);
  EXPECT_EQ(news_.grace_ms(), 1000);
  EXPECT_EQ(news_.due(), kStart + 1s + CutOverPlan::kLeastSlack);
  news_.Update(4, plan_, news_.due() - 1ns);
  EXPECT_EQ(news_.required(), 1);
  news_.Update(4, plan_, news_.due());
  EXPECT_EQ(news_.required(), 2);
  EXPECT_EQ(news_.due(), kStart + 1100ms + CutOverPlan::kLeastSlack);
  news_.Update(4, plan_, news_.due());
  EXPECT_EQ(news_.required(), 4);
  EXPECT_EQ(news_.due(), kNever);
}

TEST_F(VersionNewsTest, AShortGraceHasLittleSlackButPassesNoEarlierVersion) {
  VersionNews last(/*turn=*/1);
  plan_.Hear({{2, 100'000}}, kStart);
  plan_.Hear({{3, 1'000'000}, {4, 400'000}}, kStart);
  last.Update(4, plan_, kStart);
  EXPECT_EQ(last.due(), kStart + 100ms + 175ms);
  last.Update(4, plan_, last.due());
  EXPECT_EQ(last.required(), 2);
  EXPECT_EQ(last.due(), kStart + 1s + CutOverPlan::kMostSlack);
  last.Update(4, plan_, last.due());
  EXPECT_EQ(last.required(), 4);
}

TEST_F(VersionNewsTest, AnOverdueVersionGetsNoGrace) {
  plan_.Hear({{2, 1'000'000}}, kStart);
  news_.Update(1, plan_, kStart, /*overdue=*/2);
  EXPECT_EQ(news_.newest(), 2);
  EXPECT_EQ(news_.required(), 2);
}

TEST_F(VersionNewsTest, ALateWordTakesBackNoRequirement) {
  news_.Update(2, plan_, kStart);
  plan_.Hear({{2, 1'000'000}}, kStart);
  news_.Update(2, plan_, kStart);
  EXPECT_EQ(news_.required(), 2);
}

TEST_F(VersionNewsTest, AServerThatForgetsItsVersionsRequiresNoneAndThenCatchesUpAtOnce) {
  news_.Update(2, plan_, kStart);
  news_.Update(0, plan_, kStart);
  EXPECT_EQ(news_.required(), 0);
  EXPECT_EQ(news_.due(), kNever);
  news_.Update(2, plan_, kStart);
  EXPECT_EQ(news_.required(), 2);
}

TEST(CutOverPlan, AMomentPassesBetweenClocksThatDisagreeAndTheEarliestWordStands) {
  CutOverPlan leader;
  CutOverPlan reader;
  constexpr Time kOwnStart = kStart + 777h;
  leader.Hear({{2, 1'000'000}}, kStart);
  EXPECT_TRUE(reader.Hear(leader.Tell(kStart + 100ms), kOwnStart + 400ms));
  EXPECT_TRUE(reader.Hear(leader.Tell(kStart + 500ms), kOwnStart + 501ms));
  EXPECT_FALSE(reader.Hear(leader.Tell(kStart + 600ms), kOwnStart + 650ms));
  EXPECT_EQ(reader.NextAfter(kOwnStart + 700ms).moment, kOwnStart + 1001ms);
  EXPECT_TRUE(reader.Tell(kOwnStart + 1001ms).empty());
}

TEST(ClientCount, CountsThoseThatFollowTheCurrentVersionOften) {
  ClientCount clients;
  Time now = kStart;
  const auto count_after = [&](uint64_t calls, uint64_t connections, uint16_t flags) {
    for (uint64_t call = 0; call < calls; ++call) clients.Note({.flags = flags}, call % connections);
    clients.Update(now += 500ms);
    return clients.count();
  };
  EXPECT_EQ(count_after(3, 3, ShardCallHeader::kIfCurrent), 0);
  EXPECT_EQ(count_after(100, 10, 0), 0) << "pinned readers";
  EXPECT_GT(count_after(1000, 100, ShardCallHeader::kIfCurrent), 40);
  EXPECT_EQ(count_after(1000, 1, ShardCallHeader::kIfCurrent), 1);
  EXPECT_EQ(count_after(0, 1, 0), 1);
  now += 1s;
  EXPECT_EQ(count_after(0, 1, 0), 0);
}

}  // namespace
}  // namespace sheaf
