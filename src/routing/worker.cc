#include "routing/worker.h"

#include <algorithm>
#include <numeric>

#include "model/read_messages.h"

namespace sheaf {
namespace {

// Each further thread in a batch is a further chance of meeting a stalled processor.
constexpr size_t kMostTeamThreads = 4;
// Fewer calls than this are not worth waking a thread for. More than that take one thread too long, even when
// the others are busy.
constexpr size_t kFewCalls = 8;
constexpr size_t kManyCalls = 96;
// Longer than a batch ordinarily waits for its last replies.
constexpr Duration kIdlingBeforeAnotherBatch = 400us;

size_t MostHelpers(bool shared) { return shared ? kMostTeamThreads - 1 : 0; }

}  // namespace

Worker::Worker(Context& context, size_t thread)
    : context_(context), thread_(thread), loop_(context.crew.loop(thread)) {
  loop_.Call([&] {
    using enum HedgedCaller::Defences;
    const HedgedCaller::Defences defences = context_.zone.empty() ? kRests : kHedges;
    const auto next_tick = [this] { return std::min(courier_->next_tick(), boarding_->next_tick()); };
    const auto tick = [this](Time now) {
      courier_->Tick(now);
      boarding_->Tick(now);
    };
    links_ = std::make_unique<Links>(loop_, Links::Options{.security = context_.security,
                                                           .type = kShardCall,
                                                           .defences = context_.defences ? defences : kNone,
                                                           .counters = context_.counters,
                                                           .on_failure = context_.on_link_failure,
                                                           .next_tick = next_tick,
                                                           .tick = tick});
    courier_ = std::make_unique<Courier>(
        links_->caller(),
        Courier::Options{
            .zone = context_.zone,
            .thread = thread_,
            .want_view = context_.want_view,
            .hand_over = [this](Flight::Arrivals arrivals) { OnArrivals(std::move(arrivals)); },
            .start_again = [this](std::vector<PendingLookup> lookups) { Start(std::move(lookups), nullptr); },
            .clock = Now});
    boarding_ = std::make_unique<Boarding>(
        Boarding::Options{.want_view = context_.seek_version,
                          .launch = [this](const std::shared_ptr<Flight>& flight) { Launch(flight); },
                          .clock = Now});
  });
}

void Worker::SetRoutes(std::shared_ptr<const Routes> routes) {
  loop_.Post([this, routes = std::move(routes)] {
    if (links_) UseRoutes(routes);
  });
}

void Worker::UseRoutes(const std::shared_ptr<const Routes>& routes) {
  if (routes->serial <= routes_serial_) return;
  routes_serial_ = routes->serial;
  std::vector<PeerId> wanted;
  for (const auto& version : routes->versions) {
    for (const std::vector<PeerId>& holders : version->holders())
      wanted.insert(wanted.end(), holders.begin(), holders.end());
  }
  if (wanted.empty()) {  // ready for the first publish
    wanted.resize(routes->peers.size());
    std::iota(wanted.begin(), wanted.end(), 0);
  }
  const size_t all = wanted.size();
  links_->Keep(routes->peers, std::move(wanted), all);
  courier_->SetRoutes(routes);
  boarding_->SetRoutes(routes);
  links_->Rearm();
}

// Thread t is in team t % teams. A shard always goes to the same member, who soon learns of a slow replica.
size_t Worker::TeammateFor(uint32_t shard) const {
  const size_t threads = context_.crew.size();
  const size_t teams = (threads + kMostTeamThreads - 1) / kMostTeamThreads;
  const size_t team = thread_ % teams;
  const size_t members = (threads - team + teams - 1) / teams;
  return team + ((shard % members) * teams);
}

void Worker::Start(std::vector<PendingLookup> lookups, std::shared_ptr<const Ticket> ticket) {
  const auto waiting = std::make_shared<std::vector<PendingLookup>>(std::move(lookups));
  const auto cancel = [waiting] {
    for (const PendingLookup& lookup : *waiting) lookup.Cancel();
  };
  const bool posted = loop_.Post([this, waiting, cancel, ticket = std::move(ticket)] {
    if (!links_) return cancel();
    if (!waiting->empty() && !waiting->front().fills_cache) context_.sample(waiting->front().request, Now());
    boarding_->Start(std::move(*waiting), ticket);
    SayWhenWaiting();
    links_->Rearm();
  });
  if (!posted) cancel();
}

void Worker::SayWhenWaiting() {
  loop_.AfterIdling(kIdlingBeforeAnotherBatch, [this] { context_.set_waiting(thread_, true); });
}

void Worker::Launch(const std::shared_ptr<Flight>& flight) {
  Batch& batch = flight->batch();
  // A batch is already one write to each shard, so it gains nothing by keeping to the lane of the last.
  batch.Close(next_lane_++);
  context_.crew.Share(
      batch.part_count(), MostHelpers(flight->shared()), [&batch](size_t part) { batch.Plan(part); },
      [this, flight] { SendOff(flight); });
}

void Worker::SendOff(const std::shared_ptr<Flight>& flight) const {
  const std::vector<uint32_t> shards = flight->TakeOff();
  if (shards.empty()) return HandOver(flight->Settle(Now()));
  std::vector<std::vector<uint32_t>> shares(context_.crew.size());
  const bool spread = shards.size() > (flight->shared() ? kFewCalls : kManyCalls);
  for (const uint32_t shard : shards) shares[spread ? TeammateFor(shard) : thread_].push_back(shard);
  for (size_t thread = 0; thread < shares.size(); ++thread) {
    if (shares[thread].empty()) continue;
    Worker& courier = *context_.workers[thread];
    courier.loop_.Post(
        [&courier, flight, share = std::move(shares[thread])] { courier.Call(flight, share); });
  }
}

void Worker::Call(const std::shared_ptr<Flight>& flight, std::span<const uint32_t> shards) {
  if (!links_) return;
  UseRoutes(flight->routes());
  courier_->Call(flight, shards);
  links_->Rearm();
}

void Worker::OnArrivals(Flight::Arrivals arrivals) {
  if (arrivals.lookups.empty()) return;
  context_.set_waiting(thread_, false);
  HandOver(std::move(arrivals));
  SayWhenWaiting();
}

void Worker::HandOver(Flight::Arrivals arrivals) const {
  const size_t count = arrivals.lookups.size();
  const size_t most_helpers = MostHelpers(arrivals.ticket && arrivals.ticket->shared);
  context_.crew.Share(count, most_helpers, [arrivals = std::move(arrivals)](size_t i) mutable {
    Flight::Arrival arrival = std::move(arrivals.lookups[i]);
    arrival.done(std::move(arrival.answer));
  });
}

void Worker::Stop() {
  loop_.Call([this] {
    const std::unique_ptr<Links> links = std::move(links_);
    courier_.reset();
    boarding_.reset();
  });
}

Status Worker::Admission() {
  Status status;
  loop_.Call([&] {
    if (!links_->any_connected() && links_->last_error().code() == Code::kPermissionDenied)
      status = links_->last_error();
  });
  return status;
}

bool Worker::Settled() {
  bool settled = false;
  loop_.Call([&] { settled = links_->settled(); });
  return settled;
}

}  // namespace sheaf
