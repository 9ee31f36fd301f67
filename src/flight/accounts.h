// Says why a lookup failed, and where a slow one's time went. None of it decides what becomes of a lookup.
#pragma once

#include <optional>
#include <string>

#include "flight/flight.h"
#include "sheaf/metrics.h"

namespace sheaf {

struct PeerCondition {
  PeerState state = PeerState::kServing;
  std::string text;
};
PeerCondition ConditionOf(const FlightContext& context, PeerId peer, Time now);

// What has become of those that were asked, and of those that could not be. The masks are by position.
std::string AccountOfServers(const FlightContext& context, const Choices& servers, uint64_t asked,
                             uint64_t refused, Time now, std::optional<PeerId> answerer = std::nullopt);

// Of a call that has failed, or is still open at the lookup's deadline.
Status WhyLacked(const Flight& flight, const Call& call, const PendingLookup& lookup, Time now);
// Of a flight whose word will not do.
Status WhyUnconfirmed(const Flight& flight, Time now);
// Adds any notable delay in this process.
Status WithOwnDelays(const Flight& flight, const PendingLookup& lookup, const Status& why);

// For a router's reply.
RouterDelays DelaysOf(const Flight& flight, const Flight::Rider& rider, Time now);
// For a request that asks for it.
LookupTiming TimingOf(const Flight& flight, const Flight::Rider& rider, Time now);

// Gives a line about a slow lookup, at most once a second.
class SlowLog {
 public:
  // For each that the flight has just answered.
  std::optional<std::string> Note(const Flight& flight, const Answered& answered, Time now) {
    const PendingLookup& lookup = answered.lookup;
    // A large lookup is allowed the time that its rows take.
    const Duration generous = 20ms + (static_cast<int64_t>(lookup.request.ids.size()) * 1us);
    const bool is_slow = now - lookup.arrived > std::min(generous, (lookup.deadline - lookup.arrived) / 2);
    return is_slow ? Report(flight, answered, now) : std::nullopt;
  }

 private:
  std::optional<std::string> Report(const Flight& flight, const Answered& answered, Time now);

  Time next_at_;
  uint64_t unreported_ = 0;
};

}  // namespace sheaf
