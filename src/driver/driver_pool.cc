#include "driver/driver_pool.h"

#include <algorithm>

#include "base/reserve.h"

namespace sheaf {

DriverPool::DriverPool(Dispatcher::Host& host, ViewSource& views, std::shared_ptr<SharedBudget> budget)
    : counters_{.calls = Counter(&GetCounter("sheaf_engine_calls_total", "Calls made, not counting hedges.")),
                .hedges = Counter(&GetCounter("sheaf_engine_hedges_total", "Hedges of those calls."))},
      shared_{host, views, counters_, timetable_, std::move(budget)} {}

void DriverPool::Add(std::unique_ptr<EventLoop> loop, const Driver::Options& options) {
  drivers_.push_back(std::make_unique<Driver>(std::move(loop), shared_, options));
}

void DriverPool::Submit(PendingLookup lookup) {
  if (lookup.request.cancel.stop_possible()) MakeCancellable(lookup);
  Driver& driver = drivers_.size() == 1 ? *drivers_.front() : Choose(Now());
  driver.Submit(std::move(lookup));
}

Driver& DriverPool::Choose(Time now) {
  // One from which no flight has left in the longest cycle has stalled.
  const Time chosen_at = chosen_at_.load(std::memory_order_acquire);
  if (timetable_.last_departure.load(std::memory_order_relaxed) < chosen_at &&
      now - chosen_at < 2 * tuning::kBoardingWindow)
    return *chosen_.load(std::memory_order_relaxed);
  // The caller's own thread needs no waking, so it wins while it is nearly idle.
  const auto cost = [now, own = EventLoop::Current()](const std::unique_ptr<Driver>& driver) {
    return driver->load(now) + (&driver->loop() == own ? 0 : tuning::kFullFlightBytes / 4);
  };
  Driver& least = **std::ranges::min_element(drivers_, {}, cost);
  chosen_.store(&least, std::memory_order_relaxed);
  chosen_at_.store(now, std::memory_order_release);
  return least;
}

void DriverPool::MakeCancellable(PendingLookup& lookup) {
  // It only posts, so the callback's destructor, which waits for it, waits for no lock that a lookup holds.
  const auto review = [this] {
    const UseReserve reserve;
    for (const std::unique_ptr<Driver>& driver : drivers_) driver->ReviewAll();
  };
  auto watch = std::make_shared<std::stop_callback<decltype(review)>>(lookup.request.cancel, review);
  lookup.done = [watch = std::move(watch), done = std::move(lookup.done)](AnswerPtr answer) {
    done(std::move(answer));
  };
}

}  // namespace sheaf
