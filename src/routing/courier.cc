#include "routing/courier.h"

#include <algorithm>

namespace sheaf {
namespace {

constexpr Duration kFirstReview = 5ms;
// After this long, perhaps the replicas have moved, or the version has retired.
constexpr Duration kWaitBeforeAskingForView = 20ms;

}  // namespace

class Courier::ShardCall final : public HedgedCaller::Call {
 public:
  ShardCall(Courier& courier, Errand& errand, uint32_t shard)
      : courier_(courier), errand_(errand), shard_(shard) {}

  Status Accept(Bytes reply, PeerId peer) override;
  void OnEnd(const Status& outcome, Time now) override {
    // The version is in the view, so a replica that lacks it is only behind.
    const bool behind = outcome.code() == Code::kVersionUnavailable || outcome.code() == Code::kCorrupt;
    courier_.OnCallEnd(errand_, shard_, behind ? Status(Code::kUnavailable, outcome.message()) : outcome,
                       now);
  }

 private:
  Courier& courier_;
  Errand& errand_;
  uint32_t shard_;
};

// The courier's share of one flight.
struct Courier::Errand {
  std::shared_ptr<Flight> flight;
  std::shared_ptr<const Preferences> preferences;
  std::vector<ShardCall> calls;
  size_t calls_active = 0;
  Time started;
  Time review_at;
};

Status Courier::ShardCall::Accept(Bytes reply, PeerId peer) {
  SHEAF_ASSIGN(const ShardReplyHeader header, errand_.flight->batch().Accept(shard_, std::move(reply)));
  const Routes& routes = *courier_.routes_;
  if (header.newest_version > routes.versions.back()->number())
    courier_.options_.want_view(routes.peers[peer].info.address);
  return {};
}

Courier::Courier(HedgedCaller& caller, Options options) : caller_(caller), options_(std::move(options)) {}

Courier::~Courier() {
  while (!errands_.empty()) Drop(errands_.front());
}

void Courier::SetRoutes(std::shared_ptr<const Routes> routes) {
  if (routes->versions != routes_->versions) preferences_.clear();
  routes_ = std::move(routes);

  std::vector<PendingLookup> again;
  for (auto next = errands_.begin(); next != errands_.end();) {
    Errand& errand = *next++;
    if (routes_->Find(errand.flight->batch().version().number())) continue;
    std::ranges::move(Drop(errand)->Abandon(), std::back_inserter(again));
  }
  if (!again.empty()) options_.start_again(std::move(again));
}

void Courier::Call(std::shared_ptr<Flight> flight, std::span<const uint32_t> shards) {
  Batch& batch = flight->batch();
  const std::shared_ptr<const VersionRoutes> version = routes_->Find(batch.version().number());
  if (!version) return options_.start_again(flight->Abandon());
  const Time wanted_by = flight->earliest_deadline();
  if (wanted_by == kNever) return;

  const Time now = options_.clock();
  const Time deadline = flight->latest_deadline();
  Errand& errand = errands_.emplace_back(Errand{.flight = std::move(flight),
                                                .preferences = PreferencesOf(*version),
                                                .calls_active = shards.size(),
                                                .started = now,
                                                .review_at = std::min(wanted_by, now + kFirstReview)});
  errand.calls.reserve(shards.size());
  for (const uint32_t shard : shards) {
    ShardCall& call = errand.calls.emplace_back(*this, errand, shard);
    call.candidates = (*errand.preferences)[shard];
    call.payload = batch.CallTo(shard, deadline - now);
    call.wanted_by = wanted_by;
    call.deadline = deadline;
    caller_.Start(call, options_.clock());
  }
}

std::shared_ptr<const Courier::Preferences> Courier::PreferencesOf(const VersionRoutes& version) {
  std::shared_ptr<const Preferences>& known = preferences_[version.number()];
  if (!known) {
    known = std::make_shared<const Preferences>(
        version.Preferences(routes_->peers, options_.zone, routes_->turn, options_.thread));
  }
  return known;
}

void Courier::OnCallEnd(Errand& errand, uint32_t shard, Status outcome, Time now) {
  const bool whole = errand.flight->OnCallEnd(shard, std::move(outcome));
  if (--errand.calls_active > 0) return;
  const std::shared_ptr<Flight> flight = Drop(errand);
  if (whole) options_.hand_over(flight->Settle(now));
}

std::shared_ptr<Flight> Courier::Drop(Errand& errand) {
  for (ShardCall& call : errand.calls) caller_.Cancel(call);
  std::shared_ptr<Flight> flight = std::move(errand.flight);
  errands_.remove_if([&](const Errand& other) { return &other == &errand; });
  return flight;
}

void Courier::Tick(Time now) {
  for (auto next = errands_.begin(); next != errands_.end();) {
    Errand& errand = *next++;
    if (now < errand.review_at) continue;
    if (now - errand.started > kWaitBeforeAskingForView) options_.want_view("");
    options_.hand_over(errand.flight->Settle(now));
    const Time deadline = errand.flight->earliest_deadline();
    errand.review_at = std::min(deadline, now + (now - errand.started));
    if (deadline == kNever) Drop(errand);
  }
}

Time Courier::next_tick() const {
  Time next = kNever;
  for (const Errand& errand : errands_) next = std::min(next, errand.review_at);
  return next;
}

}  // namespace sheaf
