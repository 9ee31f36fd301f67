#include "routing/boarding.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kAskForViewInterval = 20ms;
constexpr Duration kLongestWaitForVersion = 1s;
constexpr size_t kMaxParkedIds = size_t{8} << 20;
constexpr size_t kParkedOverheadIds = 100;

Time StopWaitingAt(const PendingLookup& lookup) {
  return std::min(lookup.deadline, lookup.arrived + kLongestWaitForVersion);
}

}  // namespace

Boarding::~Boarding() {
  for (const PendingLookup& lookup : parked_) lookup.Cancel();
}

void Boarding::SetRoutes(std::shared_ptr<const Routes> routes) {
  routes_ = std::move(routes);
  parked_ids_ = 0;
  Start(std::exchange(parked_, {}));
}

void Boarding::Start(std::vector<PendingLookup> lookups, const std::shared_ptr<const Ticket>& ticket) {
  const Time now = options_.clock();
  std::vector<std::shared_ptr<Flight>> flights;
  const auto flight_for = [&](const std::shared_ptr<const VersionRoutes>& version) -> Flight& {
    for (const auto& flight : flights) {
      if (&flight->batch().version() == version.get() && flight->batch().has_room()) return *flight;
    }
    return *flights.emplace_back(std::make_shared<Flight>(routes_, version, ticket));
  };
  for (PendingLookup& lookup : lookups) {
    const std::shared_ptr<const VersionRoutes> version = lookup.exact_version != 0
                                                             ? routes_->Find(lookup.exact_version)
                                                             : routes_->Pin(lookup.request.min_version);
    if (!version) {
      Park(std::move(lookup));
    } else if (now >= lookup.deadline) {
      lookup.Fail({Code::kDeadlineExceeded, "the deadline passed before the lookup could start"});
    } else {
      flight_for(version).Board(std::move(lookup));
    }
  }
  for (std::shared_ptr<Flight>& flight : flights) options_.launch(std::move(flight));
}

void Boarding::Park(PendingLookup lookup) {
  const bool retired = lookup.exact_version != 0 && routes_->Pin(lookup.exact_version);
  if (retired || parked_ids_ > kMaxParkedIds) return lookup.Fail(NoSuchVersion(lookup));
  if (parked_.empty()) ask_again_at_ = options_.clock();
  ask_again_at_ = std::min(ask_again_at_, StopWaitingAt(lookup));
  parked_ids_ += lookup.request.ids.size() + kParkedOverheadIds;
  parked_.push_back(std::move(lookup));
}

Status Boarding::NoSuchVersion(const PendingLookup& lookup) const {
  if (routes_->versions.empty()) return {Code::kVersionUnavailable, "no version has been published"};
  const uint64_t wanted = lookup.exact_version != 0 ? lookup.exact_version : lookup.request.min_version;
  const uint64_t newest = routes_->versions.back()->number();
  return Error(Code::kVersionUnavailable, "version ", wanted,
               wanted < newest ? " is retired" : " is not published", "; the newest is ", newest);
}

void Boarding::Tick(Time now) {
  if (parked_.empty() || now < ask_again_at_) return;
  options_.want_view();
  ask_again_at_ = now + kAskForViewInterval;
  std::erase_if(parked_, [&](const PendingLookup& lookup) {
    if (now < StopWaitingAt(lookup)) {
      ask_again_at_ = std::min(ask_again_at_, StopWaitingAt(lookup));
      return false;
    }
    parked_ids_ -= lookup.request.ids.size() + kParkedOverheadIds;
    lookup.Fail(NoSuchVersion(lookup));
    return true;
  });
}

}  // namespace sheaf
