// When one thread's lookups leave, and which are refused. It owns no thread or clock.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <unordered_map>

#include "batch/routes.h"
#include "flight/shared_budget.h"

namespace sheaf {

// What all of one reader's threads share. Any may use it.
struct Timetable {
  std::atomic<Time> last_departure{};
  std::atomic<bool> last_was_merged = false;
  std::atomic<Time> last_refusal = Time::min();
  std::atomic<size_t> open_calls = 0;  // that a router has yet to answer
  // For a router's callers.
  std::atomic<Advice> advice;
  std::atomic<bool> is_crowded = false;  // it is the router that lacks room, and not its nodes

  ThreadLoad load() const {
    return {is_crowded.load(std::memory_order_relaxed), advice.load(std::memory_order_relaxed)};
  }
};

// 1. A quiet reader's lookup leaves at once. Any other waits for company: a router's for as long as its
//    callers would gladly wait, and a busy reader's until a flight ends or the window does. A router waits
//    longer, even with hurried lookups, rather than spend most of its time on sending.
// 2. The bytes in flight are bounded. At that limit, callers take turns by bytes, and a lookup that has
//    waited for a part of its time is refused.
// 3. Threads that share a budget take turns at it.
class Admission {
 public:
  Admission(Timetable& timetable, std::shared_ptr<SharedBudget> budget)
      : timetable_(timetable), budget_(std::move(budget)) {}
  Admission(const Admission&) = delete;
  Admission& operator=(const Admission&) = delete;
  // Its lookups must have been taken.
  ~Admission();

  // Takes the first of `lookups`, and sets what it counts for.
  void Add(Lookups& lookups, const Routes& routes);
  // Those that should leave together now, which then count as in flight. Ask until there are none, after any
  // other call and at next_tick().
  Lookups TakeDeparting(size_t flights_under_way, Time now, Answers& refused);
  // The calls of those that left have been made.
  void NoteSent(Time now);
  void Release(size_t bytes);
  // Some lookup has been cancelled.
  void ReviewAll() { shed_at_ = {}; }
  Lookups TakeAll();

  bool is_empty() const { return boarding_.empty() && held_.empty(); }
  size_t bytes_in_flight() const { return bytes_in_flight_; }
  Time next_tick() const { return next_tick_; }
  // If so, lookups that come before next_tick() would only join them.
  bool has_boarding_lookups() const { return !boarding_.empty(); }
  // Whether lookups are kept waiting by those in flight.
  bool AreOthersWaiting() const;
  SharedBudget& budget() { return *budget_; }

 private:
  Time DepartureTime(size_t flights_under_way) const;
  void Hold();
  void Shed(Time now, Answers& refused);

  Timetable& timetable_;
  const std::shared_ptr<SharedBudget> budget_;
  size_t bytes_in_flight_ = 0;
  Time next_tick_ = kNever;

  Lookups boarding_;
  size_t boarding_bytes_ = 0;
  Duration boarding_patience_{};  // their sum
  Time cycle_began_;
  Time leave_by_;  // for the most hurried
  Time sending_since_ = kNever;
  Duration sending_took_{};

  // By turn, which is the bytes that its caller will have been served by then.
  std::multimap<uint64_t, PendingLookup> held_;
  size_t held_bytes_ = 0;
  uint64_t turn_ = 0;                                  // of the last to leave
  std::unordered_map<uint64_t, uint64_t> last_turns_;  // by caller
  Time shed_at_ = kNever;
};

}  // namespace sheaf
