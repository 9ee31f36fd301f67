#include "engine/lookup_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/test_memory_limit.h"

namespace sheaf {
namespace {

size_t BytesOf(const LookupQueue::Dispatch& dispatch) {
  size_t bytes = 0;
  for (const PendingLookup& lookup : dispatch.lookups) bytes += lookup.admitted_bytes;
  return bytes;
}

class LookupQueueTest : public testing::Test {
 protected:
  LookupQueue::Decisions Offer(std::chrono::microseconds deadline = 12ms, uint64_t caller = 0) {
    PendingLookup lookup({.ids = ids_, .deadline = deadline}, now_, nullptr);
    lookup.caller = caller;
    lookup.patience = patience_;
    queue_->Add(std::move(lookup), ids_.size() * 64);
    return queue_->Decide(now_);
  }
  void Finish(const LookupQueue::Dispatch& dispatch) {
    queue_->Release(dispatch.thread, BytesOf(dispatch), 0);
  }

  Time now_ = Time() + 1h;
  Duration patience_{};
  std::vector<uint64_t> ids_ = std::vector<uint64_t>(4000);
  std::unique_ptr<LookupQueue> queue_ = std::make_unique<LookupQueue>(2);
};

TEST_F(LookupQueueTest, ALoneLookupLeavesAtOnceAndTheNextOnesWaitForEachOther) {
  ASSERT_EQ(Offer().dispatches.size(), 1);
  const Time leave_by = Offer().decide_again_at;
  EXPECT_LE(leave_by, now_ + 1ms);
  EXPECT_TRUE(Offer().dispatches.empty());

  const LookupQueue::Decisions later = queue_->Decide(leave_by);
  ASSERT_EQ(later.dispatches.size(), 1);
  EXPECT_EQ(later.dispatches[0].lookups.size(), 2);
  EXPECT_EQ(later.dispatches[0].thread, 1);
}

TEST_F(LookupQueueTest, WithNothingInFlightOnlyAPatientLookupWaitsForCompany) {
  for (int i = 0; i < 3; ++i, now_ += 10us) Finish(Offer().dispatches.at(0));
  patience_ = 500us;
  EXPECT_EQ(Offer().decide_again_at, now_ + 490us);
}

TEST_F(LookupQueueTest, AHurriedLookupShortensTheCycleOnlyByItsShare) {
  Finish(Offer().dispatches.at(0));
  patience_ = 1ms;
  for (int i = 0; i < 9; ++i) Offer();
  patience_ = 0us;
  EXPECT_EQ(Offer().decide_again_at, now_ + 900us);
  EXPECT_EQ(queue_->Decide(now_ + 900us).dispatches.at(0).lookups.size(), 10);
}

TEST_F(LookupQueueTest, NoLookupSpendsMuchOfItsTimeWaitingForCompany) {
  Finish(Offer().dispatches.at(0));
  patience_ = 1ms;
  for (int i = 0; i < 9; ++i) Offer();
  EXPECT_EQ(Offer(1ms).decide_again_at, now_ + 200us);
}

TEST_F(LookupQueueTest, PatientLookupsWaitLongerOnlyWhileBatchesGatherSeveral) {
  patience_ = 500us;
  Finish(Offer().dispatches.at(0));
  for (int i = 0; i < 4; ++i) EXPECT_EQ(Offer().decide_again_at, now_ + 500us);
  Finish(queue_->Decide(now_ += 500us).dispatches.at(0));
  EXPECT_EQ(Offer().decide_again_at, now_ + 1ms);
  Finish(queue_->Decide(now_ += 1ms).dispatches.at(0));
  EXPECT_EQ(Offer().decide_again_at, now_ + 500us);
}

TEST_F(LookupQueueTest, AThreadIsPassedOverUntilItsBurdenEnds) {
  queue_->Burden(0, 1);
  const LookupQueue::Dispatch first = Offer().dispatches.at(0);
  EXPECT_EQ(first.thread, 1);
  Finish(first);
  queue_->Release(0, 0, 0);
  EXPECT_EQ(Offer().dispatches.at(0).thread, 0);
}

TEST_F(LookupQueueTest, AQuietCallerPassesOneThatFloods) {
  std::vector<LookupQueue::Dispatch> running;
  for (int i = 0; i < 1000; ++i) std::ranges::move(Offer(1s, 1).dispatches, std::back_inserter(running));
  ASSERT_TRUE(Offer(1s, 2).dispatches.empty());
  Finish(running.back());
  const Lookups next = queue_->Decide(now_).dispatches.at(0).lookups;
  EXPECT_EQ(std::ranges::count(next, 2, &PendingLookup::caller), 1);
}

TEST_F(LookupQueueTest, WhatRunsAndWhatWaitsFollowTheMemoryLimit) {
  const TestMemoryLimit limit(64);
  size_t running = 0;
  for (int i = 0; i < 1000; ++i) {
    for (const LookupQueue::Dispatch& dispatch : Offer(1s).dispatches) running += BytesOf(dispatch);
  }
  EXPECT_LE(running, 16U << 20);
  EXPECT_LE(BytesOf({.lookups = queue_->TakeAll()}), 16U << 20);
}

TEST_F(LookupQueueTest, WhenNothingFinishesLookupsAreRefusedWellBeforeTheirDeadline) {
  size_t started = 0;
  size_t refused = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 20us) {
    const LookupQueue::Decisions decisions = Offer();
    for (const LookupQueue::Dispatch& dispatch : decisions.dispatches) started += dispatch.lookups.size();
    for (const PendingLookup& lookup : decisions.refused) ASSERT_LT(now_ - lookup.arrived, 6ms);
    refused += decisions.refused.size();
  }
  EXPECT_LT(started, 200);
  EXPECT_EQ(started + refused + queue_->TakeAll().size(), 10'000);
}

TEST_F(LookupQueueTest, PatientLookupsAreRefusedManyAtATimeAndHardlyLater) {
  size_t passes = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 100us) {
    const LookupQueue::Decisions decisions = Offer(1s);
    for (const PendingLookup& lookup : decisions.refused) ASSERT_LT(now_ - lookup.arrived, 340ms);
    passes += decisions.refused.empty() ? 0 : 1;
  }
  EXPECT_GT(passes, 0);
  EXPECT_LT(passes, 200);
}

TEST_F(LookupQueueTest, AFewLookupsBehindBusyThreadsAreNotRefused) {
  for (int i = 0; i < 10; ++i, now_ += 2ms) EXPECT_TRUE(Offer().refused.empty());
  EXPECT_TRUE(queue_->empty());
}

TEST_F(LookupQueueTest, OneLargeLookupGetsNoOtherRefusedEvenIfSuchOnesAreAlwaysLate) {
  queue_ = std::make_unique<LookupQueue>(1);
  for (int i = 0; i < 10; ++i, now_ += 100ms) {
    queue_->Add(PendingLookup({.ids = ids_, .deadline = 12ms}, now_, nullptr), size_t{20} << 20);
    const size_t large = BytesOf(queue_->Decide(now_).dispatches.at(0));
    now_ += 2ms;
    const LookupQueue::Decisions small = Offer();
    ASSERT_EQ(small.dispatches.size(), 1) << i;
    Finish(small.dispatches[0]);
    queue_->Release(0, large, large);
  }
}

TEST_F(LookupQueueTest, ABacklogGoesToTheFirstThreadThatHasRoom) {
  std::vector<LookupQueue::Dispatch> running;
  for (int i = 0; i < 1000; ++i) std::ranges::move(Offer(1s).dispatches, std::back_inserter(running));
  Finish(*std::ranges::find(running.rbegin(), running.rend(), 1, &LookupQueue::Dispatch::thread));
  const LookupQueue::Decisions decisions = queue_->Decide(now_);
  ASSERT_EQ(decisions.dispatches.size(), 1);
  EXPECT_EQ(decisions.dispatches[0].thread, 1);
}

// Each thread shares its time among its batches, and needs 200 us a lookup: 10,000 a second in all.
TEST_F(LookupQueueTest, AtTwiceTheCapacityMostOfTheCapacityIsOnTime) {
  struct Running {
    LookupQueue::Dispatch dispatch;
    Duration work_left;
  };
  constexpr Duration kStep = 50us;
  std::vector<Running> running;
  size_t on_time = 0;
  for (const Time end = now_ + 1s; now_ < end; now_ += kStep) {
    for (LookupQueue::Dispatch& dispatch : Offer().dispatches) {
      const Duration work = 200us * std::ssize(dispatch.lookups);
      running.push_back({std::move(dispatch), work});
    }
    const auto thread_of = [](const Running& batch) { return batch.dispatch.thread; };
    for (Running& batch : running)
      batch.work_left -= kStep / std::ranges::count(running, thread_of(batch), thread_of);
    std::erase_if(running, [&](const Running& batch) {
      if (batch.work_left > 0ns) return false;
      for (const PendingLookup& lookup : batch.dispatch.lookups) {
        on_time += now_ <= lookup.deadline ? 1 : 0;
        queue_->Release(batch.dispatch.thread, lookup.admitted_bytes,
                        lookup.IsNearlyOutOfTime(now_) ? lookup.admitted_bytes : 0);
      }
      return true;
    });
  }
  EXPECT_GT(on_time, 8000);
}

TEST_F(LookupQueueTest, QueuesThatShareABudgetStayWithinItAndTakeTurns) {
  const TestMemoryLimit limit(256);
  const auto budget = std::make_shared<SharedBudget>();
  std::deque<LookupQueue> queues;
  size_t in_flight = 0;
  for (int model = 0; model < 16; ++model) {
    LookupQueue& queue = queues.emplace_back(2, budget);
    for (int i = 0; i < 2; ++i) queue.Add({{.deadline = 10s}, now_, nullptr}, 4 << 20);
    for (const LookupQueue::Dispatch& dispatch : queue.Decide(now_).dispatches)
      in_flight += BytesOf(dispatch);
  }
  EXPECT_EQ(in_flight >> 20, 32);

  queues[0].Release(0, in_flight / 8, 0);
  queues[0].Add({{.deadline = 10s}, now_, nullptr}, 4 << 20);
  const LookupQueue::Decisions behind = queues[0].Decide(now_);
  EXPECT_TRUE(behind.is_blocked);
  EXPECT_LE(behind.decide_again_at, now_ + 1ms);
  EXPECT_EQ(queues[4].Decide(now_).dispatches.size(), 1);
}

}  // namespace
}  // namespace sheaf
