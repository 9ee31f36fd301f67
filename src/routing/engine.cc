#include "routing/engine.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <thread>

#include "routing/links.h"
#include "routing/scatter_gather.h"
#include "routing/serving_thread.h"

namespace sheaf {
namespace {

Status Cancelled() { return {Code::kCancelled, "shutting down"}; }

size_t MeanRowBytes(const Manifest& manifest) {
  size_t total = 0;
  for (const TableEntry& table : manifest.tables) total += table.shape.row_bytes();
  return total / std::max<size_t>(manifest.tables.size(), 1);
}

}  // namespace

class Engine::Worker {
 public:
  Worker(Engine& engine, const Security& security, size_t index) : loop_(Cat("sheaf-engine-", index)) {
    loop_.Call([&] {
      PrepareServingThread(engine.options_.cpus, index);
      links_ =
          std::make_unique<Links>(loop_, Links::Options{.security = security,
                                                        .type = kShardCall,
                                                        .defences = engine.options_.defences,
                                                        .counters = engine.call_counters_,
                                                        .next_tick = [this] { return flights_->next_tick(); },
                                                        .tick = [this](Time now) { flights_->Tick(now); }});
      flights_ = std::make_unique<ScatterGather>(
          links_->caller(),
          ScatterGather::Options{
              .zone = engine.options_.cluster.zone,

              .want_view = [&engine](const std::string& address) { engine.directory_->Refresh(address); },
              .sample = [&engine](const Request& request, Time now) { engine.keeper_->Sample(request, now); },
              .clock = Now});
    });
  }

  void SetRoutes(std::shared_ptr<const Routes> routes) {
    loop_.Post([this, routes = std::move(routes)] {
      if (!flights_) return;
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
      flights_->SetRoutes(routes);
      links_->Rearm();
    });
  }

  void Start(std::vector<PendingLookup> lookups, std::shared_ptr<void> ticket) {
    loop_.Post([this, lookups = std::move(lookups), ticket = std::move(ticket)]() mutable {
      flights_->Start(std::move(lookups), ticket);
      links_->Rearm();
    });
  }

  // kPermissionDenied if that is all that the nodes say.
  Status Admission() {
    Status status;
    loop_.Call([&] {
      if (!links_->any_connected() && links_->last_error().code() == Code::kPermissionDenied)
        status = links_->last_error();
    });
    return status;
  }

  bool Settled() {
    bool settled = false;
    loop_.Call([&] { settled = links_->settled(); });
    return settled;
  }

  void Stop() {
    loop_.Call([this] {
      flights_.reset();
      links_.reset();
    });
    loop_.Stop();
  }

 private:
  EventLoop loop_;
  std::unique_ptr<Links> links_;
  std::unique_ptr<ScatterGather> flights_;
};

Engine::Engine(EngineOptions options, const Security& security)
    : options_(std::move(options)),
      call_counters_{
          .calls = Counter(&GetCounter("sheaf_engine_calls_total", "Calls to shards, not counting hedges.")),
          .hedges = Counter(&GetCounter("sheaf_engine_hedges_total", "Hedges of those calls."))},
      intake_(options_.threads) {
  const std::lock_guard lock(routes_mutex_);  // holds the first view back until directory_ is set
  routes_.turn = RandomSeed() >> 32;
  for (int i = 0; i < options_.threads; ++i) workers_.push_back(std::make_unique<Worker>(*this, security, i));
  keeper_ = std::make_unique<CacheKeeper>(CacheKeeper::Options{
      .cache = options_.cache,
      .submit = [this](PendingLookup lookup) { Submit(std::move(lookup)); },
      .on_warm = [this](uint64_t version,
                        std::shared_ptr<const HotCache> cache) { OnWarm(version, std::move(cache)); }});
  directory_ = std::make_unique<Directory>(options_.cluster, security, Directory::Sources::kShardNodes,
                                           [this](const View& view) { OnView(view); });
}

Engine::~Engine() {
  std::vector<PendingLookup> queued;
  {
    const std::lock_guard lock(intake_mutex_);
    stopping_ = true;
    queued = intake_.TakeAll();
  }
  for (const PendingLookup& lookup : queued) lookup.Fail(Cancelled());
  directory_->Stop();
  for (const auto& worker : workers_) worker->Stop();
  alarm_loop_.Stop();
  keeper_->Stop();
}

Status Engine::WaitUntilReady(Duration timeout) {
  const Time start = Now();
  SHEAF_TRY(directory_->Sync(timeout));
  // A paused replica never settles.
  constexpr Duration kWaitPerNode = 4ms;
  const Time give_up =
      std::min(start + timeout, Now() + 200ms + (kWaitPerNode * std::ssize(directory_->view()->nodes)));
  for (const auto& worker : workers_) {
    while (!worker->Settled() && Now() < give_up) std::this_thread::sleep_for(1ms);
  }
  return workers_.front()->Admission();
}

void Engine::OnView(const View& view) {
  Routes fresh = Routes::From(view, peer_table_);
  const std::shared_ptr<const VersionRoutes> newest = fresh.Newest();
  {
    const std::lock_guard lock(routes_mutex_);
    const auto self = std::ranges::find(view.routers, options_.router_name, &NodeInfo::name);
    if (self != view.routers.end()) routes_.turn = self - view.routers.begin();
    routes_.peers = std::move(fresh.peers);
    routes_.versions = std::move(fresh.versions);
    ShareRoutes();
  }
  if (!newest) return;
  keeper_->SetNewest(newest);
  const std::lock_guard lock(intake_mutex_);
  intake_.SetShape(MeanRowBytes(newest->manifest()), newest->manifest().plan.lane_size());
}

void Engine::OnWarm(uint64_t version, std::shared_ptr<const HotCache> cache) {
  const std::lock_guard lock(routes_mutex_);
  routes_.warm_version = version;
  routes_.cache = std::move(cache);
  ShareRoutes();
}

// Each worker gets the routes before any lookup that is submitted after warm_version_ has changed.
void Engine::ShareRoutes() {
  const auto shared = std::make_shared<const Routes>(routes_);
  for (const auto& worker : workers_) worker->SetRoutes(shared);
  const std::shared_ptr<const VersionRoutes> pinned = shared->Pin(0);
  warm_version_ = pinned ? pinned->number() : 0;
}

void Engine::Submit(PendingLookup lookup) {
  if (const Status valid = ValidateRequest(lookup.request); !valid.ok()) return lookup.Fail(valid);
  std::unique_lock lock(intake_mutex_);
  if (stopping_) {
    lock.unlock();
    return lookup.Fail(Cancelled());
  }
  // The keeper has one small lookup in flight, and overload is when its cache is needed most.
  if (lookup.fills_cache) return workers_[fills_++ % workers_.size()]->Start({std::move(lookup)}, nullptr);
  intake_.Add(std::move(lookup));
  Decide();
}

void Engine::Decide() {
  Intake::Decisions decisions = intake_.Decide(Now());
  // All of this is posted under the lock, so that nothing is posted once the destructor has begun.
  for (Intake::Dispatch& dispatch : decisions.dispatches) {
    std::shared_ptr<void> ticket(nullptr, [this, load = dispatch.load](void*) {
      const std::lock_guard lock(intake_mutex_);
      intake_.Finished(load, Now());
      Decide();
    });
    workers_[dispatch.load.thread]->Start(std::move(dispatch.lookups), std::move(ticket));
  }
  if (!decisions.refused.empty()) {
    refused_.Add(decisions.refused.size());
    alarm_loop_.Post([refused = std::move(decisions.refused)] {
      const AnswerPtr overloaded = FailedAnswer({Code::kOverloaded, "too much work is in flight"});
      for (const PendingLookup& lookup : refused) lookup.done(overloaded);
    });
  }
  if (decisions.decide_again_at >= alarm_at_) return;
  alarm_at_ = decisions.decide_again_at;
  alarm_loop_.Post([this, when = alarm_at_] {
    alarm_loop_.At(when, [this, when] {
      const std::lock_guard lock(intake_mutex_);
      if (alarm_at_ == when) alarm_at_ = kNever;
      Decide();
    });
  });
}

ClientCounters Engine::counters() const {
  return {.calls = call_counters_.calls.value(),
          .hedges = call_counters_.hedges.value(),
          .refused = refused_.value()};
}

}  // namespace sheaf
