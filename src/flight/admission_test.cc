#include "flight/admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "base/beat.h"
#include "base/test_memory_limit.h"
#include "flight/tuning.h"

namespace sheaf {
namespace {

size_t BytesOf(const Lookups& lookups) {
  size_t bytes = 0;
  for (const PendingLookup& lookup : lookups) bytes += lookup.admitted_bytes;
  return bytes;
}

class AdmissionTest : public testing::Test {
 protected:
  static constexpr size_t kLargestIds = tuning::kFullFlightBytes / tuning::kLeastBytesPerId;

  void Add(Admission& to, std::chrono::microseconds deadline, size_t ids = 5000, uint64_t caller = 0) {
    Lookups lookups;
    PendingLookup& lookup =
        lookups.emplace_back(Request{.ids = std::span(ids_).first(ids), .deadline = deadline}, now_, nullptr);
    lookup.caller = caller;
    lookup.patience = patience_;
    to.Add(lookups, routes_);
  }
  // Returns how many lookups have left.
  size_t Depart() {
    size_t left = 0;
    for (Lookups flight; !(flight = admission_.TakeDeparting(flights_.size(), now_, refused_)).empty();) {
      left += flight.size();
      flights_.push_back(std::move(flight));
    }
    return left;
  }
  size_t Offer(std::chrono::microseconds deadline = 12ms, size_t ids = 5000, uint64_t caller = 0) {
    Add(admission_, deadline, ids, caller);
    return Depart();
  }
  void FinishLast() {
    admission_.Release(BytesOf(flights_.back()));
    flights_.pop_back();
  }

  Time now_ = Time() + 1h;
  Duration patience_{};
  const std::vector<uint64_t> ids_ = std::vector<uint64_t>(5 * kLargestIds);
  const Routes routes_;
  Timetable timetable_;
  const std::shared_ptr<SharedBudget> budget_ = std::make_shared<SharedBudget>();
  Admission admission_{timetable_, budget_};
  std::deque<Lookups> flights_;
  Answers refused_;
};

// Waiting for company

TEST_F(AdmissionTest, AQuietReadersLookupsLeaveAtOnceAndABusyOnesWaitForEachOther) {
  for (size_t i = 0; i < tuning::kQuietFlights; ++i) ASSERT_EQ(Offer(), 1);
  EXPECT_EQ(Offer() + Offer(), 0);
  ASSERT_LE(admission_.next_tick(), now_ + 1ms);
  now_ = admission_.next_tick();
  EXPECT_EQ(Depart(), 2);
  EXPECT_EQ(flights_.back().size(), 2);
}

TEST_F(AdmissionTest, WithNothingInFlightOnlyAPatientLookupWaitsForCompany) {
  for (int i = 0; i < 3; ++i, now_ += 10us, FinishLast()) ASSERT_EQ(Offer(), 1);
  patience_ = 500us;
  Offer();
  EXPECT_EQ(admission_.next_tick(), now_ + 490us);
}

TEST_F(AdmissionTest, AHurriedLookupShortensTheCycleOnlyByItsShare) {
  Offer();
  FinishLast();
  patience_ = 1ms;
  for (int i = 0; i < 9; ++i) Offer();
  patience_ = 0us;
  Offer();
  EXPECT_EQ(admission_.next_tick(), now_ += 900us);
  EXPECT_EQ(Depart(), 10);
}

TEST_F(AdmissionTest, NoLookupSpendsMuchOfItsTimeWaitingForCompany) {
  Offer();
  FinishLast();
  patience_ = 1ms;
  for (int i = 0; i < 9; ++i) Offer();
  Offer(1ms);
  EXPECT_LE(admission_.next_tick(), now_ + 200us);
}

TEST_F(AdmissionTest, PatientLookupsWaitLongerOnlyWhileFlightsGatherSeveral) {
  patience_ = 500us;
  now_ = NextBeat(now_, 1ms) + 500us;
  Offer();
  FinishLast();
  for (const auto& [lookups, cycle] : {std::pair{4, 500us}, std::pair{1, 1000us}, std::pair{1, 500us}}) {
    for (int i = 0; i < lookups; ++i) Offer();
    ASSERT_EQ(admission_.next_tick(), now_ += cycle);
    ASSERT_EQ(Depart(), lookups);
    FinishLast();
  }
}

TEST_F(AdmissionTest, TheLongerARouterTakesToSendTheLongerItsCycleEvenForHurriedLookups) {
  patience_ = 1ms;
  now_ = NextBeat(now_, 2ms);
  Add(admission_, 12ms);
  Add(admission_, 12ms);
  Add(admission_, 12ms);
  ASSERT_EQ(Depart(), 3);
  for (const auto& [took, cycle] : {std::pair{100us, 1000us}, std::pair{600us, 1800us},
                                    std::pair{1000us, 3000us}, std::pair{2000us, 4000us}}) {
    FinishLast();
    admission_.NoteSent(now_ + took);
    for (int i = 0; i < 3; ++i) Offer(5ms);
    ASSERT_EQ(admission_.next_tick(), now_ += cycle);
    ASSERT_EQ(Depart(), 3);
  }
}

TEST_F(AdmissionTest, CallersWithNoPatienceNeverWaitForThat) {
  for (int i = 0; i < 3; ++i) Add(admission_, 12ms);
  ASSERT_EQ(Depart(), 3);
  FinishLast();
  admission_.NoteSent(now_ += 1ms);
  EXPECT_EQ(Offer(), 1);
}

// At the limit

TEST_F(AdmissionTest, AQuietCallerPassesOneThatFloods) {
  for (int i = 0; i < 1000; ++i) Offer(1s, 5000, /*caller=*/1);
  ASSERT_EQ(Offer(1s, 5000, /*caller=*/2), 0);
  FinishLast();
  Depart();
  EXPECT_EQ(std::ranges::count(flights_.back(), 2, &PendingLookup::caller), 1);
}

TEST_F(AdmissionTest, WhatRunsAndWhatWaitsFollowTheMemoryLimit) {
  const TestMemoryLimit limit(64);
  for (int i = 0; i < 1000; ++i) Offer(1s);
  EXPECT_LE(admission_.bytes_in_flight(), 16U << 20);
  EXPECT_LE(BytesOf(admission_.TakeAll()), 16U << 20);
}

TEST_F(AdmissionTest, WhenNothingFinishesLookupsAreRefusedWellBeforeTheirDeadline) {
  size_t started = 0;
  size_t refused = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 20us) {
    started += Offer();
    refused += refused_.size();
    for (const Answered& one : std::exchange(refused_, {})) ASSERT_LT(now_ - one.lookup.arrived, 6ms);
  }
  EXPECT_LT(started, 100);
  EXPECT_EQ(started + refused + admission_.TakeAll().size(), 10'000);
}

TEST_F(AdmissionTest, PatientLookupsAreRefusedManyAtATimeAndHardlyLater) {
  size_t passes = 0;
  for (int i = 0; i < 10'000; ++i, now_ += 100us) {
    Offer(1s);
    passes += refused_.empty() ? 0 : 1;
    for (const Answered& one : std::exchange(refused_, {})) ASSERT_LT(now_ - one.lookup.arrived, 340ms);
  }
  EXPECT_GT(passes, 0);
  EXPECT_LT(passes, 200);
}

TEST_F(AdmissionTest, AFewLookupsBehindSlowOnesAreNotRefused) {
  for (int i = 0; i < 10; ++i, now_ += 2ms) EXPECT_EQ(Offer(), 1);
}

TEST_F(AdmissionTest, OneLargeLookupGetsNoOtherRefused) {
  ASSERT_EQ(Offer(12ms, ids_.size()), 1);
  now_ += 2ms;
  EXPECT_EQ(Offer(), 1);
}

TEST_F(AdmissionTest, ThreadsThatShareABudgetStayWithinItAndTakeTurns) {
  const TestMemoryLimit limit(256);
  std::deque<Admission> threads;
  size_t in_flight = 0;
  for (int model = 0; model < 16; ++model) {
    Admission& thread = threads.emplace_back(timetable_, budget_);
    for (int i = 0; i < 2; ++i) {
      Add(thread, 10s, kLargestIds);
      in_flight += BytesOf(thread.TakeDeparting(0, now_, refused_));
    }
  }
  EXPECT_EQ(in_flight >> 20, 32);

  threads[0].Release(in_flight / 8);
  Add(threads[0], 10s, kLargestIds);
  EXPECT_TRUE(threads[0].TakeDeparting(0, now_, refused_).empty());
  EXPECT_TRUE(threads[0].AreOthersWaiting());
  EXPECT_LE(threads[0].next_tick(), now_ + 1ms);
  EXPECT_EQ(threads[4].TakeDeparting(0, now_, refused_).size(), 1);
}

}  // namespace
}  // namespace sheaf
