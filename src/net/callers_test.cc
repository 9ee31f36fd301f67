#include "net/callers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;

class CallersTest : public testing::Test {
 protected:
  CallerMeter& Connect(const Callers::Who& who) {
    callers_->Join(meters_.emplace_back(), who);
    return meters_.back();
  }

  const std::shared_ptr<Callers> callers_ = std::make_shared<Callers>();
  std::deque<CallerMeter> meters_;
  const Time now_ = Now();
};

TEST_F(CallersTest, AWindowSumsANamesConnectionsIncludingThoseThatClosed) {
  CallerMeter& first = Connect({.name = "ranker", .release = "1"});
  CallerMeter& second = Connect({.name = "ranker", .release = "2"});
  Connect({.name = "never reads"});
  first.Admit(1000, now_);
  const Callers::Mark mark = callers_->MarkNow();
  first.Admit(5, now_);
  second.Admit(7, now_);
  second.NoteRefusal({Code::kTooLarge, "too many"});
  callers_->NoteReport(first, {.outcomes = {10, 1, 2}});
  EXPECT_THAT(callers_->ListSince(mark).callers[0].releases, ElementsAre("1", "2"));
  meters_.pop_front();

  const CallerList list = callers_->ListSince(mark);
  ASSERT_THAT(list.callers, SizeIs(1));
  EXPECT_EQ(list.callers[0].recent,
            (CallerCounts{.lookups = 13, .failed_lookups = 3, .calls = 2, .ids = 12, .refusals = 1}));
  EXPECT_EQ(list.callers[0].connections, 1U);
  EXPECT_EQ(list.callers[0].last_error.message(), "too many");
}

TEST_F(CallersTest, ALimitIsSharedByANamesConnectionsAndSparesEverybodyElse) {
  CallerMeter& early = Connect({.name = "greedy"});
  callers_->SetLimits({{"greedy", 1000}, {"router", 0}});
  CallerMeter& late = Connect({.name = "greedy"});
  CallerMeter& other = Connect({.name = "modest"});
  CallerMeter& router = Connect({.name = "router", .is_server = true});
  uint64_t admitted = 0;
  for (Time now = now_; now < now_ + 10s; now += 1ms) {
    for (CallerMeter* meter : {&early, &late}) admitted += meter->Admit(10, now) ? 10 : 0;
    ASSERT_TRUE(other.Admit(10, now) && router.Admit(10, now));
  }
  EXPECT_EQ(admitted, 11'000U);  // with one second's burst
  EXPECT_TRUE(IsOverLimit(late.OverLimit().Within("shard 3")));

  callers_->SetLimits({{"greedy", 0}});
  EXPECT_FALSE(early.Admit(0, now_ + 1h));
  callers_->SetLimits({});
  EXPECT_TRUE(early.Admit(1'000'000, now_));
}

TEST_F(CallersTest, ACallOfMoreThanASecondsAllowanceIsRefusedAndLeavesNoDebt) {
  callers_->SetLimits({{"greedy", 2000}});
  CallerMeter& meter = Connect({.name = "greedy"});
  EXPECT_FALSE(meter.Admit(500'000, now_));
  EXPECT_TRUE(meter.Admit(2000, now_));
}

TEST_F(CallersTest, ACallerInDebtMayStillAskWhetherItsVersionIsCurrent) {
  callers_->SetLimits({{"greedy", 1000}});
  CallerMeter& meter = Connect({.name = "greedy"});
  ASSERT_TRUE(meter.Admit(1000, now_) && meter.Admit(1000, now_));
  ASSERT_FALSE(meter.Admit(1, now_));
  EXPECT_TRUE(meter.Admit(0, now_));
}

TEST_F(CallersTest, AnyNumberOfNamesTakesBoundedRoomAndCannotResetALimit) {
  callers_->SetLimits({{"greedy", 0}});
  for (int i = 0; i < 10'000; ++i) {
    Connect({.name = i == 0 ? "greedy" : Cat("brief-", i)}).Admit(1, now_);
    meters_.clear();
    callers_->NoteRefusedConnection({.host = Cat("host-", i)}, {Code::kPermissionDenied, "who?"});
  }
  EXPECT_THAT(callers_->MarkNow().counts, SizeIs(Callers::kMaxAbsent));
  EXPECT_FALSE(Connect({.name = "greedy"}).Admit(1, now_));

  for (size_t i = 0; i < Callers::kMaxListed; ++i) Connect({.name = Cat("lasting-", i)}).Admit(1, now_);
  const CallerList list = callers_->ListSince({});
  EXPECT_THAT(list.callers, SizeIs(Callers::kMaxListed));
  EXPECT_EQ(list.left_out, Callers::kMaxAbsent + 1);
  EXPECT_EQ(list.callers[0].recent.refusals, 1U);
}

}  // namespace
}  // namespace sheaf
