#include "routing/scatter_gather.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kFirstReview = 5ms;
// Lookups that wait for a version to appear.
constexpr Duration kAskForViewInterval = 20ms;
constexpr Duration kLongestWaitForVersion = 1s;
constexpr size_t kMaxParkedIds = size_t{8} << 20;
constexpr size_t kParkedOverheadIds = 100;

Time StopWaitingAt(const PendingLookup& lookup) {
  return std::min(lookup.deadline, lookup.arrived + kLongestWaitForVersion);
}

}  // namespace

class ScatterGather::ShardCall final : public HedgedCaller::Call {
 public:
  ShardCall(ScatterGather& owner, Flight& flight, uint32_t shard_number)
      : shard(shard_number), owner_(owner), flight_(flight) {}

  Status Accept(Bytes reply, PeerId peer) override;
  void OnEnd(const Status& outcome, Time now) override {
    // The version is in the view, so a replica that lacks it is only behind.
    const bool behind = outcome.code() == Code::kVersionUnavailable || outcome.code() == Code::kCorrupt;
    failure = behind ? Status(Code::kUnavailable, outcome.message()) : outcome;
    owner_.OnCallEnd(flight_, now);
  }

  uint32_t shard;
  Status failure;

 private:
  ScatterGather& owner_;
  Flight& flight_;
};

struct ScatterGather::Flight {
  const ShardCall& CallTo(uint32_t shard) const {
    return *std::ranges::lower_bound(calls, shard, {}, &ShardCall::shard);
  }

  std::shared_ptr<Batch> batch;
  std::vector<PendingLookup> lookups;  // by member; `done` is null once answered
  std::shared_ptr<const Preferences> preferences;
  std::vector<ShardCall> calls;  // by rising shard
  size_t calls_active = 0;
  Time launched;
  Time review_at = kNever;
  std::shared_ptr<void> ticket;
};

Status ScatterGather::ShardCall::Accept(Bytes reply, PeerId peer) {
  SHEAF_ASSIGN(const ShardReplyHeader header, flight_.batch->Accept(shard, std::move(reply)));
  const Routes& routes = *owner_.routes_;
  if (header.newest_version > routes.versions.back()->number())
    owner_.options_.want_view(routes.peers[peer].info.address);
  return {};
}

ScatterGather::ScatterGather(HedgedCaller& caller, Options options)
    : caller_(caller), options_(std::move(options)) {}

ScatterGather::~ScatterGather() {
  for (Flight& flight : flights_) {
    for (ShardCall& call : flight.calls) caller_.Cancel(call);
    std::ranges::move(flight.lookups, std::back_inserter(parked_));
  }
  for (const PendingLookup& lookup : parked_) {
    if (lookup.done) lookup.Fail({Code::kCancelled, "shutting down"});
  }
}

void ScatterGather::SetRoutes(std::shared_ptr<const Routes> routes) {
  if (routes->versions != routes_->versions) preferences_.clear();
  routes_ = std::move(routes);

  std::vector<PendingLookup> again = std::exchange(parked_, {});
  parked_ids_ = 0;
  for (auto next = flights_.begin(); next != flights_.end();) {
    Flight& flight = *next++;
    if (routes_->Find(flight.batch->version().number())) continue;
    for (PendingLookup& lookup : flight.lookups) {
      if (lookup.done) again.push_back(std::move(lookup));
    }
    Land(flight);
  }
  Start(std::move(again));
}

void ScatterGather::Start(std::vector<PendingLookup> lookups, const std::shared_ptr<void>& ticket) {
  const Time now = options_.clock();
  std::list<Flight> boarding;
  for (PendingLookup& lookup : lookups) {
    const std::shared_ptr<const VersionRoutes> version = lookup.exact_version != 0
                                                             ? routes_->Find(lookup.exact_version)
                                                             : routes_->Pin(lookup.request.min_version);
    if (!version) {
      Park(std::move(lookup));
    } else if (now >= lookup.deadline) {
      lookup.Fail({Code::kDeadlineExceeded, "the deadline passed before the lookup could start"});
    } else {
      Flight& flight = FlightFor(boarding, version);
      const Status added = flight.batch->Add(lookup.request, !lookup.fills_cache);
      added.ok() ? flight.lookups.push_back(std::move(lookup)) : lookup.Fail(added);
    }
  }
  while (!boarding.empty()) {
    flights_.splice(flights_.end(), boarding, boarding.begin());
    flights_.back().ticket = ticket;
    Launch(flights_.back());
  }
}

ScatterGather::Flight& ScatterGather::FlightFor(std::list<Flight>& boarding,
                                                const std::shared_ptr<const VersionRoutes>& version) {
  for (Flight& flight : boarding) {
    if (&flight.batch->version() == version.get() && flight.batch->has_room()) return flight;
  }
  const bool warm = version->number() == routes_->warm_version;
  return boarding.emplace_back(
      Flight{.batch = std::make_shared<Batch>(version, warm ? routes_->cache : nullptr)});
}

void ScatterGather::Launch(Flight& flight) {
  if (flight.lookups.empty()) return Land(flight);
  const auto [earliest, latest] = std::ranges::minmax_element(flight.lookups, {}, &PendingLookup::deadline);
  flight.launched = options_.clock();
  flight.review_at = std::min(earliest->deadline, flight.launched + kFirstReview);
  if (!flight.lookups.front().fills_cache) options_.sample(flight.lookups.front().request, flight.launched);

  // A batch is already one write to each shard, so it gains nothing by keeping to the lane of the last.
  std::vector<Batch::Call> planned =
      flight.batch->Plan(next_lane_++, latest->deadline - flight.launched, finder_);
  flight.preferences = PreferencesOf(flight.batch->version());
  flight.calls.reserve(planned.size());
  flight.calls_active = planned.size();
  for (Batch::Call& next : planned) {
    ShardCall& call = flight.calls.emplace_back(*this, flight, next.shard);
    call.candidates = (*flight.preferences)[next.shard];
    call.payload = std::move(next.payload);
    call.wanted_by = earliest->deadline;
    call.deadline = latest->deadline;
    caller_.Start(call, options_.clock());
  }
  if (planned.empty()) Settle(flight, flight.launched);
}

std::shared_ptr<const ScatterGather::Preferences> ScatterGather::PreferencesOf(const VersionRoutes& version) {
  std::shared_ptr<const Preferences>& known = preferences_[version.number()];
  if (!known) {
    Preferences preferences = version.holders();
    for (size_t shard = 0; shard < preferences.size(); ++shard) {
      OrderByPreference(preferences[shard], routes_->peers, options_.zone, routes_->turn + shard);
    }
    known = std::make_shared<const Preferences>(std::move(preferences));
  }
  return known;
}

void ScatterGather::OnCallEnd(Flight& flight, Time now) {
  if (--flight.calls_active == 0) Settle(flight, now);
}

// Answers every lookup that has nothing more to wait for.
void ScatterGather::Settle(Flight& flight, Time now) {
  const Batch& batch = *flight.batch;
  Time earliest_deadline = kNever;
  for (size_t member = 0; member < flight.lookups.size(); ++member) {
    PendingLookup& lookup = flight.lookups[member];
    if (!lookup.done) continue;
    const ShardCall* lacking = nullptr;
    const bool may_wait =
        lookup.request.allow_partial && now < lookup.deadline;  // for others, after a failure
    batch.AnyUnanswered(member, [&](uint32_t shard) {
      lacking = &flight.CallTo(shard);
      return lacking->failure.ok() || !may_wait;
    });
    const bool awaited = lacking != nullptr && lacking->failure.ok();
    if (awaited && now < lookup.deadline) {
      earliest_deadline = std::min(earliest_deadline, lookup.deadline);
      continue;
    }
    AnswerPtr answer = batch.AnswerOf(member);
    if (lacking != nullptr && !lookup.request.allow_partial) {
      const Status late(Code::kDeadlineExceeded, "no reply before the deadline");
      answer =
          FailedAnswer((awaited ? late : lacking->failure).Within(Cat("replicas of shard ", lacking->shard)));
    }
    std::exchange(lookup.done, nullptr)(std::move(answer));
  }
  if (earliest_deadline == kNever) return Land(flight);
  flight.review_at = std::min(earliest_deadline, now + (now - flight.launched));
}

void ScatterGather::Land(Flight& flight) {
  for (ShardCall& call : flight.calls) caller_.Cancel(call);
  flights_.remove_if([&](const Flight& other) { return &other == &flight; });
}

void ScatterGather::Park(PendingLookup lookup) {
  const bool retired = lookup.exact_version != 0 && routes_->Pin(lookup.exact_version);
  if (retired || parked_ids_ > kMaxParkedIds) return lookup.Fail(NoSuchVersion(lookup));
  if (parked_.empty()) ask_again_at_ = options_.clock();
  ask_again_at_ = std::min(ask_again_at_, StopWaitingAt(lookup));
  parked_ids_ += lookup.request.ids.size() + kParkedOverheadIds;
  parked_.push_back(std::move(lookup));
}

Status ScatterGather::NoSuchVersion(const PendingLookup& lookup) const {
  if (routes_->versions.empty()) return {Code::kVersionUnavailable, "no version has been published"};
  const uint64_t wanted = lookup.exact_version != 0 ? lookup.exact_version : lookup.request.min_version;
  const uint64_t newest = routes_->versions.back()->number();
  return Error(Code::kVersionUnavailable, "version ", wanted,
               wanted < newest ? " is retired" : " is not published", "; the newest is ", newest);
}

void ScatterGather::Tick(Time now) {
  for (auto next = flights_.begin(); next != flights_.end();) {
    Flight& flight = *next++;
    if (now < flight.review_at) continue;
    // Perhaps the replicas have moved, or the version has retired.
    if (now - flight.launched > kAskForViewInterval) options_.want_view("");
    Settle(flight, now);
  }

  if (parked_.empty() || now < ask_again_at_) return;
  options_.want_view("");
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

Time ScatterGather::next_tick() const {
  Time next = parked_.empty() ? kNever : ask_again_at_;
  for (const Flight& flight : flights_) next = std::min(next, flight.review_at);
  return next;
}

}  // namespace sheaf
