#include "routing/engine.h"

#include <algorithm>
#include <thread>

namespace sheaf {
namespace {

size_t MeanRowBytes(const Manifest& manifest) {
  size_t total = 0;
  for (const TableEntry& table : manifest.tables) total += table.shape.row_bytes();
  return total / std::max<size_t>(manifest.tables.size(), 1);
}

}  // namespace

Engine::Engine(EngineOptions options, const Security& security)
    : options_(std::move(options)),
      call_counters_{
          .calls = Counter(&GetCounter("sheaf_engine_calls_total", "Calls to shards, not counting hedges.")),
          .hedges = Counter(&GetCounter("sheaf_engine_hedges_total", "Hedges of those calls."))},
      intake_(options_.threads),
      crew_("sheaf-engine", options_.threads, options_.cpus),
      context_{
          .crew = crew_,
          .workers = workers_,
          .security = security,
          .zone = options_.cluster.zone,
          .defences = options_.defences,
          .counters = call_counters_,
          .want_view = [this](const std::string& address) { directory_->Refresh(address); },
          .seek_version = [this] { directory_->Seek(); },
          .on_link_failure = [this](PeerId peer) { directory_->Post([this, peer] { ResolveAgain(peer); }); },
          .set_waiting = [this](size_t thread, bool waiting) { SetWaiting(thread, waiting); },
          .sample = [this](const Request& request, Time now) { keeper_->Sample(request, now); }} {
  const std::lock_guard lock(routes_mutex_);  // holds the first view back until directory_ is set
  routes_.turn = RandomSeed() >> 32;
  for (int i = 0; i < options_.threads; ++i) workers_.push_back(std::make_unique<Worker>(context_, i));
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
  for (const PendingLookup& lookup : queued) lookup.Cancel();
  directory_->Stop();
  for (const auto& worker : workers_) worker->Stop();
  crew_.Stop();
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
  const Plan plan = newest->manifest().plan;
  intake_.SetShape(MeanRowBytes(newest->manifest()), plan.wide_shards + plan.lane_size());
}

void Engine::ResolveAgain(PeerId peer) {
  if (!peer_table_.ResolveAgain(peer, Now())) return;
  const std::lock_guard lock(routes_mutex_);
  routes_.peers = peer_table_.peers();
  ShareRoutes();
}

void Engine::OnWarm(uint64_t version, std::shared_ptr<const HotCache> cache) {
  const std::lock_guard lock(routes_mutex_);
  routes_.warm_version = version;
  routes_.cache = std::move(cache);
  ShareRoutes();
}

// Each worker gets the routes before any lookup that is submitted after warm_version_ has changed.
void Engine::ShareRoutes() {
  ++routes_.serial;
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
    return lookup.Cancel();
  }
  if (!lookup.fills_cache) {
    intake_.Add(std::move(lookup));
    return Decide(std::move(lock));
  }
  // The keeper has one small lookup in flight, and overload is when its cache is needed most.
  Worker& worker = *workers_[fills_++ % workers_.size()];
  lock.unlock();
  worker.Start({std::move(lookup)}, nullptr);
}

void Engine::SetWaiting(size_t thread, bool waiting) {
  std::unique_lock lock(intake_mutex_);
  intake_.SetWaiting(thread, waiting);
  if (waiting) Decide(std::move(lock));
}

void Engine::Decide(std::unique_lock<std::mutex> lock) {
  Intake::Decisions decisions = intake_.Decide(Now());
  const bool sets_alarm = decisions.decide_again_at < alarm_at_;
  if (sets_alarm) alarm_at_ = decisions.decide_again_at;
  lock.unlock();  // a thread that is woken may take this one's processor

  for (Intake::Dispatch& dispatch : decisions.dispatches) {
    std::shared_ptr<const Ticket> ticket(new Ticket{dispatch.shared},
                                         [this, load = dispatch.load](Ticket* spent) {
                                           delete spent;
                                           std::unique_lock finishing(intake_mutex_);
                                           intake_.Finished(load, Now());
                                           Decide(std::move(finishing));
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
  if (!sets_alarm) return;
  alarm_loop_.Post([this, when = decisions.decide_again_at] {
    alarm_loop_.At(when, [this, when] {
      std::unique_lock ringing(intake_mutex_);
      if (alarm_at_ == when) alarm_at_ = kNever;
      Decide(std::move(ringing));
    });
  });
}

ClientCounters Engine::counters() const {
  return {.calls = call_counters_.calls.value(),
          .hedges = call_counters_.hedges.value(),
          .refused = refused_.value()};
}

}  // namespace sheaf
