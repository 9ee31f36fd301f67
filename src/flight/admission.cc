#include "flight/admission.h"

#include <algorithm>

#include "base/beat.h"
#include "flight/tuning.h"

namespace sheaf {
namespace {

// A connection is no longer read once it has about twice as many calls open, and all may be one caller's.
constexpr size_t kManyOpenCalls = 1000;
// Each pass walks all that are held, and the longer that lookups may wait, the more those are.
constexpr int kWaitPerPass = 64;

Duration LongestWait(const PendingLookup& lookup) {
  return (lookup.deadline - lookup.arrived) / tuning::kTimePerWait;
}

}  // namespace

Admission::~Admission() {
  budget_->Leave(this);
  budget_->Release(bytes_in_flight_);
}

// A large lookup has only some of its calls out at a time, and never fills the thread.
void Admission::Add(Lookups& lookups, const Routes& routes) {
  PendingLookup& lookup = lookups.front();
  size_t row_bytes = 0;
  if (const VersionPtr version = routes.VersionFor(lookup)) {
    if (!lookup.relayed) {
      if (Result<SchemaPtr> schema = version->SchemaOf(lookup); schema.ok())
        lookup.schema = *std::move(schema);
    }
    row_bytes = version->RowBytesOf(lookup);
  }
  lookup.admitted_bytes = std::min(
      tuning::kFullFlightBytes,
      tuning::kBytesPerLookup + std::max(row_bytes, lookup.request.ids.size() * tuning::kLeastBytesPerId));
  if (boarding_.empty()) {
    cycle_began_ = timetable_.last_departure.load(std::memory_order_relaxed);
    leave_by_ = kNever;
  }
  leave_by_ =
      std::min(leave_by_, lookup.arrived + ((lookup.deadline - lookup.arrived) / tuning::kTimePerCycle));
  boarding_bytes_ += lookup.admitted_bytes;
  boarding_patience_ += std::min(lookup.patience, tuning::kBoardingWindow);
  boarding_.splice(boarding_.end(), lookups, lookups.begin());
}

// A lookup comes half-way through a cycle, on average. The mean patience counts, so that a hurried caller
// does not undo the merging for all. When a router stops, the others get its lookups as hedges, which are all
// hurried. Leaving sooner for them would double the calls too. See journal/a-router-that-rests.md.
Time Admission::DepartureTime(size_t flights_under_way) const {
  if (!held_.empty() || boarding_bytes_ >= tuning::kFullFlightBytes) return {};
  const bool merges = timetable_.last_was_merged.load(std::memory_order_relaxed);
  const Duration patience = boarding_patience_ / std::ssize(boarding_);
  const Duration cycle = std::max((merges ? 2 : 1) * patience,
                                  flights_under_way >= tuning::kQuietFlights ? tuning::kBoardingWindow : 0ns);
  if (!merges) return std::min(cycle_began_ + cycle, leave_by_);
  const Duration shortest_cycle =
      std::min(tuning::kTimePerSending * sending_took_, tuning::kLongestCycleInPatiences * patience);
  return std::max(std::min(NextBeat(cycle_began_, cycle), leave_by_), cycle_began_ + shortest_cycle);
}

void Admission::NoteSent(Time now) {
  if (sending_since_ != kNever) sending_took_ = now - std::exchange(sending_since_, kNever);
}

Lookups Admission::TakeDeparting(size_t flights_under_way, Time now, Answers& refused) {
  next_tick_ = kNever;
  if (boarding_.empty() && held_.empty()) return {};
  if (const Time departure = DepartureTime(flights_under_way); now < departure) {
    next_tick_ = departure;
    return {};
  }
  const bool has_room = bytes_in_flight_ < std::min(tuning::kMostBytesInFlight, SharedBudget::kBytes.bytes());
  if (!has_room) budget_->Leave(this);
  if (!has_room || !budget_->TakeTurn(this, bytes_in_flight_)) {
    Hold();
    if (now >= shed_at_ || held_bytes_ > tuning::kWaitingAnswers.bytes()) Shed(now, refused);
    // Nothing tells it of what other threads release.
    next_tick_ =
        has_room && !held_.empty() ? std::min(shed_at_, now + (tuning::kBoardingWindow / 2)) : shed_at_;
    return {};
  }

  if (!held_.empty()) Hold();
  Lookups departing;
  size_t bytes = 0;
  // The others need not wait for a large one.
  const auto fits = [&](const PendingLookup& next) {
    return bytes == 0 || (bytes < tuning::kFullFlightBytes && next.admitted_bytes < tuning::kFullFlightBytes);
  };
  while (!boarding_.empty() && fits(boarding_.front())) {
    bytes += boarding_.front().admitted_bytes;
    boarding_bytes_ -= boarding_.front().admitted_bytes;
    boarding_patience_ -= std::min(boarding_.front().patience, tuning::kBoardingWindow);
    departing.splice(departing.end(), boarding_, boarding_.begin());
  }
  for (; !held_.empty() && fits(held_.begin()->second); held_.erase(held_.begin())) {
    auto& [turn, lookup] = *held_.begin();
    turn_ = std::max(turn_, turn - lookup.admitted_bytes);
    bytes += lookup.admitted_bytes;
    held_bytes_ -= lookup.admitted_bytes;
    departing.push_back(std::move(lookup));
  }
  if (held_.empty() && shed_at_ != kNever) Shed(now, refused);
  bytes_in_flight_ += bytes;
  budget_->Take(bytes);
  sending_since_ = now;
  timetable_.last_departure.store(now, std::memory_order_relaxed);
  timetable_.last_was_merged.store(departing.size() > 2, std::memory_order_relaxed);
  return departing;
}

void Admission::Hold() {
  for (; !boarding_.empty(); boarding_.pop_front()) {
    PendingLookup& lookup = boarding_.front();
    shed_at_ = std::min(shed_at_, lookup.cancelled() ? Time() : lookup.arrived + LongestWait(lookup));
    held_bytes_ += lookup.admitted_bytes;
    uint64_t& turn = last_turns_[lookup.caller];
    turn = std::max(turn, turn_) + lookup.admitted_bytes;
    held_.emplace(turn, std::move(lookup));
  }
  boarding_bytes_ = 0;
  boarding_patience_ = 0ns;
}

void Admission::Shed(Time now, Answers& refused) {
  const size_t most = tuning::kWaitingAnswers.bytes();
  const size_t room = held_bytes_ > most ? most / 2 : most;
  held_bytes_ = 0;
  shed_at_ = kNever;
  last_turns_.clear();
  for (auto next = held_.begin(); next != held_.end();) {
    auto& [turn, lookup] = *next;
    const Time shed_at = lookup.arrived + LongestWait(lookup);
    if (now >= shed_at || lookup.cancelled() || held_bytes_ > room) {
      lookup.admitted_bytes = 0;
      AnswerPtr answer = lookup.cancelled()
                             ? CancelledAnswer(lookup)
                             : FailedAnswer({Code::kOverloaded, "this process has too much work in flight"});
      refused.push_back({std::move(lookup), std::move(answer)});
      timetable_.last_refusal.store(now, std::memory_order_relaxed);
      next = held_.erase(next);
      continue;
    }
    held_bytes_ += lookup.admitted_bytes;
    const Duration interval = std::max(tuning::kBoardingWindow / 2, LongestWait(lookup) / kWaitPerPass);
    shed_at_ = std::min(shed_at_, std::max(shed_at, now + interval));
    last_turns_[lookup.caller] = turn;
    ++next;
  }
  if (held_.empty()) budget_->Leave(this);
}

void Admission::Release(size_t bytes) {
  bytes_in_flight_ -= bytes;
  budget_->Release(bytes);
}

bool Admission::AreOthersWaiting() const {
  return !held_.empty() || budget_->has_line() || timetable_.open_calls >= kManyOpenCalls;
}

Lookups Admission::TakeAll() {
  Lookups all = std::exchange(boarding_, {});
  for (; !held_.empty(); held_.erase(held_.begin())) all.push_back(std::move(held_.begin()->second));
  return all;
}

}  // namespace sheaf
