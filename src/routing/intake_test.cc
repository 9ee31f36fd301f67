#include "routing/intake.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace sheaf {
namespace {

class IntakeTest : public testing::Test {
 protected:
  IntakeTest() { intake_.SetShape(64, 60); }

  Intake::Decisions Offer(std::chrono::microseconds deadline = 12ms) {
    intake_.Add(PendingLookup({.ids = ids_, .deadline = deadline}, now_, nullptr));
    return intake_.Decide(now_);
  }

  Time now_ = Time() + 1h;
  std::vector<uint64_t> ids_ = std::vector<uint64_t>(4000);
  Intake intake_{2};
};

TEST_F(IntakeTest, ALoneLookupLeavesAtOnceAndTheNextOnesWaitForEachOther) {
  ASSERT_EQ(Offer().dispatches.size(), 1);
  const Time leave_by = Offer().decide_again_at;
  EXPECT_LE(leave_by, now_ + 2ms);
  EXPECT_TRUE(Offer().dispatches.empty());

  const Intake::Decisions later = intake_.Decide(leave_by);
  ASSERT_EQ(later.dispatches.size(), 1);
  EXPECT_EQ(later.dispatches[0].lookups.size(), 2);
  EXPECT_EQ(later.dispatches[0].load.thread, 1);
}

TEST_F(IntakeTest, ALookupLongAfterTheLastBatchDoesNotWaitAndOnlyAnIdleEngineSharesItsWork) {
  std::vector<bool> shared;
  for (int i = 0; i < 10; ++i, now_ += 2ms) {
    const Intake::Decisions decisions = Offer();
    ASSERT_EQ(decisions.dispatches.size(), 1);
    intake_.SetWaiting(decisions.dispatches[0].load.thread, true);
    shared.push_back(decisions.dispatches[0].shared);
  }
  EXPECT_TRUE(shared.front());
  EXPECT_FALSE(shared.back());
}

TEST_F(IntakeTest, ABacklogGoesToTheFirstThreadThatHasNothingToDo) {
  for (int i = 0; i < 4; ++i, now_ += 2ms) ASSERT_EQ(Offer().dispatches.size(), 1);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(Offer().dispatches.empty());
  intake_.SetWaiting(1, true);
  const Intake::Decisions decisions = intake_.Decide(now_);
  ASSERT_EQ(decisions.dispatches.size(), 1);
  EXPECT_EQ(decisions.dispatches[0].load.thread, 1);
}

TEST_F(IntakeTest, ASlowThreadGetsSmallerBatchesAndIsChosenLastUntilThatIsForgotten) {
  std::array<size_t, 2> sizes{};
  std::vector<Intake::Dispatch> running = Offer().dispatches;
  for (int round = 0; round < 60; ++round) {
    for (int i = 0; i < 40; ++i) std::ranges::move(Offer(1s).dispatches, std::back_inserter(running));
    for (const Intake::Dispatch& dispatch : std::exchange(running, {})) {
      const auto size = sizes.at(dispatch.load.thread) = dispatch.lookups.size();
      intake_.Finished(dispatch.load, now_ + (size * (dispatch.load.thread == 0 ? 100us : 500us)));
    }
  }
  EXPECT_LT(sizes[1], sizes[0] * 0.9);

  intake_.TakeAll();
  std::vector<size_t> chosen;
  for (int i = 0; i < 1000; ++i) {
    const Intake::Load load = Offer().dispatches.at(0).load;
    chosen.push_back(load.thread);
    intake_.Finished(load, now_ += 1ms);
  }
  EXPECT_EQ(std::count(chosen.begin(), chosen.begin() + 100, 1), 0);
  EXPECT_EQ(std::count(chosen.end() - 100, chosen.end(), 1), 50);
}

TEST_F(IntakeTest, AFewLookupsBehindBusyThreadsAreNotRefused) {
  for (int i = 0; i < 10; ++i, now_ += 2ms) EXPECT_TRUE(Offer().refused.empty());
  intake_.SetWaiting(0, true);
  EXPECT_EQ(intake_.Decide(now_).dispatches.at(0).lookups.size(), 6);
}

TEST_F(IntakeTest, WhereBatchesAreSlowLookupsWaitLongerForEachOther) {
  for (int i = 0; i < 2000; ++i) {
    const Intake::Load load = Offer(100ms).dispatches.at(0).load;
    intake_.Finished(load, now_ += 20ms);
  }
  Offer(100ms);
  EXPECT_NEAR((Offer(100ms).decide_again_at - now_) / 1us, 5000, 200);
}

TEST_F(IntakeTest, FullBatchesGrowWhileTheyAreQuickAndShrinkWhenNoneIs) {
  Offer();  // stays in flight, so that the others wait for company
  const auto settled_size = [&](Duration per_lookup) {
    size_t size = 0;
    for (int batches = 0; batches < 5000;) {
      for (const Intake::Dispatch& dispatch : Offer().dispatches) {
        size = dispatch.lookups.size();
        intake_.Finished(dispatch.load, now_ + (per_lookup * size));
        ++batches;
      }
    }
    return size;
  };
  EXPECT_NEAR(settled_size(125us), 24, 1);  // a quarter of 12 ms
  EXPECT_EQ(settled_size(10us), 33);        // 8 MiB
  EXPECT_EQ(settled_size(300us), 17);       // 4 MiB
}

TEST_F(IntakeTest, WhenNothingFinishesLookupsAreRefusedWellBeforeTheirDeadline) {
  size_t started = 0;
  size_t refused = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 20us) {
    const Intake::Decisions decisions = Offer();
    for (const Intake::Dispatch& dispatch : decisions.dispatches) {
      started += dispatch.lookups.size();
      intake_.SetWaiting(dispatch.load.thread, true);
    }
    for (const PendingLookup& lookup : decisions.refused) ASSERT_LT(now_ - lookup.arrived, 6ms);
    refused += decisions.refused.size();
  }
  EXPECT_LT(started, 200);
  EXPECT_EQ(started + refused + intake_.TakeAll().size(), 10'000);
}

TEST_F(IntakeTest, PatientLookupsAreRefusedManyAtATimeAndHardlyLater) {
  size_t passes = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 100us) {
    const Intake::Decisions decisions = Offer(1s);
    for (const PendingLookup& lookup : decisions.refused) ASSERT_LT(now_ - lookup.arrived, 340ms);
    passes += decisions.refused.empty() ? 0 : 1;
  }
  EXPECT_GT(passes, 0);
  EXPECT_LT(passes, 200);
}

// Each thread shares its time among its batches, and needs 200 us a lookup: 10,000 a second in all.
TEST_F(IntakeTest, AtTwiceTheCapacityMostOfTheCapacityIsOnTime) {
  struct Running {
    Intake::Dispatch dispatch;
    Duration work_left;
  };
  constexpr Duration kStep = 50us;
  std::vector<Running> running;
  size_t on_time = 0;
  for (const Time end = now_ + 1s; now_ < end; now_ += kStep) {
    for (Intake::Dispatch& dispatch : Offer().dispatches) {
      const Duration work = 200us * std::ssize(dispatch.lookups);
      running.push_back({std::move(dispatch), work});
    }
    const auto thread_of = [](const Running& batch) { return batch.dispatch.load.thread; };
    for (Running& batch : running)
      batch.work_left -= kStep / std::ranges::count(running, thread_of(batch), thread_of);
    std::erase_if(running, [&](const Running& batch) {
      if (batch.work_left > 0ns) return false;
      for (const PendingLookup& lookup : batch.dispatch.lookups) on_time += now_ <= lookup.deadline ? 1 : 0;
      intake_.Finished(batch.dispatch.load, now_);
      return true;
    });
  }
  EXPECT_GT(on_time, 8000);
}

}  // namespace
}  // namespace sheaf
