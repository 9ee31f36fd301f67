#include "engine/engine.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "base/file.h"
#include "base/log.h"
#include "base/reserve.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr Duration kOverloadMemory = 100ms;
constexpr size_t kFilesPerConnection = 4;  // the rest of the host's descriptors are left to it
constexpr size_t kFilesPerThread = 4;
constexpr size_t kFilesForViews = 9;  // and hot lists, and the side door

}  // namespace

Result<std::unique_ptr<Engine>> Engine::Start(EngineOptions options, const Security& security) {
  if (!options.router_name.empty()) options.cluster.path = LookupPath::kDirect;
  try {
    std::unique_ptr<Engine> engine(new Engine(std::move(options)));
    SHEAF_TRY(engine->StartThreads(security));
    return engine;
  } catch (const std::system_error& error) {
    return Error(Code::kNoSpace, "cannot start a thread: ", error.what());
  } catch (const std::bad_alloc&) {
    return Error(Code::kNoSpace, "out of memory");
  }
}

Engine::Engine(EngineOptions options)
    : options_(std::move(options)),
      route_maker_(options_.router_name, options_.cluster.routers, RandomSeed()),
      rank_(SchedulingRank()) {}

Result<std::unique_ptr<EventLoop>> Engine::StartLoop(const std::string& name) const {
  SHEAF_ASSIGN(std::unique_ptr<EventLoop> loop, EventLoop::Start(name));
  if (options_.log) loop->Post([this] { thread_log_hook = &options_.log; });
  return loop;
}

Status Engine::StartThreads(const Security& security) {
  SHEAF_ASSIGN(std::unique_ptr<EventLoop> view_loop, StartLoop("sheaf-view"));
  view_loop_ = view_loop.get();
  directory_ = std::make_unique<Directory>(static_cast<Directory::Listener&>(*this),
                                           DirectoryIo::On(std::move(view_loop)), options_.cluster, security,
                                           is_router());
  drivers_ =
      std::make_unique<DriverPool>(static_cast<Dispatcher::Host&>(*this), *directory_, options_.budget);
  for (size_t thread = 0; std::cmp_less(thread, options_.threads); ++thread) {
    SHEAF_ASSIGN(std::unique_ptr<EventLoop> loop, StartLoop(Cat("sheaf-engine-", thread)));
    if (!options_.cpus.empty()) {
      loop->Call([&] {
        const Status pinned = PinThread(std::span(options_.cpus).subspan(thread % options_.cpus.size(), 1));
        if (!pinned.ok()) LogWarning(pinned);
      });
    } else if (!is_router()) {
      Status lendable;
      loop->Call([&] { lendable = loop->MakeLendable(); });
      SHEAF_TRY(lendable);
    }
    loops_.push_back(loop.get());
    drivers_->Add(std::move(loop), DriverOptions(thread, security));
  }
  if (!is_router()) {
    EventLoop& loop = *loops_.front();
    Result<std::shared_ptr<SideDoor>> door = side_door_;
    loop.Call([&] { door = SideDoor::Open(loop); });
    SHEAF_ASSIGN(side_door_, std::move(door));
    is_side_door_open_ = true;
  }
  upkeep_ = std::make_unique<CacheUpkeep>(
      static_cast<CacheKeeper::Host&>(*this), *view_loop_, security,
      CacheUpkeep::Options{.in_router = is_router(),
                           .cache_bytes = options_.cluster.cache_bytes,
                           .use = is_busy() ? CacheUse::kBusy : CacheUse::kQuiet});
  directory_->Start();
  return {};
}

Driver::Options Engine::DriverOptions(size_t thread, const Security& security) const {
  const size_t files = OpenFileLimit();
  const Dialling::Room room{.usual = files / kFilesPerConnection,
                            .most = files - (files / kFilesPerConnection),
                            .other_files = kFilesPerThread + (thread == 0 ? kFilesForViews : 0)};
  return {.dispatcher = {.paths = {.path = options_.cluster.path,
                                   .zone = options_.cluster.zone,
                                   .thread = thread,
                                   .is_busy = is_busy()},
                         .room = is_router() ? Dialling::Room() : room,
                         .in_router = is_router(),
                         .defences = options_.defences,
                         .seed = RandomSeed()},
          .security = security,
          .owns_loop = !is_router()};
}

Engine::~Engine() {
  if (is_side_door_open_.exchange(false)) loops_.front()->Call([this] { side_door_->RunAll(); });
  if (upkeep_) upkeep_->Stop();
  if (directory_) directory_->Stop();
  for (const auto& driver : drivers()) driver->Stop();
}

Status Engine::WaitUntilReady(Duration timeout, const std::function<bool()>& interrupted) {
  const Time deadline = Now() + timeout;
  SHEAF_TRY(directory_->Sync(timeout, interrupted));
  // A paused peer never settles.
  constexpr Duration kWaitPerNode = 4ms;
  const bool only_routers = options_.cluster.path == LookupPath::kRouters;
  const ptrdiff_t nodes =
      options_.cluster.path == LookupPath::kDirect ? std::ssize(directory_->view()->nodes) : 0;
  Duration patience = 200ms + (kWaitPerNode * nodes);
  // Lookups will then need second opinions, and fail while a first dial is too young to count as silence.
  if (currency().IsInDoubtSince(Time())) {
    for (const auto& driver : drivers()) driver->PrepareForDoubt();
    patience = std::max<Duration>(patience, tuning::kSilence + 10ms);
  }
  const Time patient_until = std::min(deadline, Now() + patience);
  for (const auto& driver : drivers()) {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (interrupted && interrupted()) return Error(Code::kCancelled, "interrupted");
      const auto [settled, any_connected, why] = driver->progress();
      const Time now = Now();
      if (!settled && now < patient_until) continue;
      if (any_connected || !only_routers) break;
      if (settled && why.code() == Code::kPermissionDenied) return why;
      if (now >= deadline)
        return Error(Code::kUnavailable, "no router can be reached", why.ok() ? "" : ": ", why.message());
    }
  }
  return {};
}

bool Engine::IsOverloaded(Time now) const {
  return drivers_->timetable().last_refusal.load(std::memory_order_relaxed) > now - kOverloadMemory;
}

ClientCounters Engine::counters() const {
  const CallCounters& counters = drivers_->counters();
  return {counters.calls.value(), counters.hedges.value(), counters.refused.value(),
          upkeep_->fetched_bytes()};
}

ClientMetrics Engine::Metrics() const {
  ClientMetrics metrics = tally_.meter().Read();
  metrics.counters = counters();
  std::vector<PeerMetrics>& peers = metrics.peers;
  for (const auto& driver : drivers()) std::ranges::move(driver->PeerStates(), std::back_inserter(peers));
  std::ranges::sort(peers, [](const PeerMetrics& a, const PeerMetrics& b) {
    return std::tie(a.name, b.state) < std::tie(b.name, a.state);  // the worst state first
  });
  peers.erase(std::ranges::unique(peers, {}, &PeerMetrics::name).begin(), peers.end());
  return metrics;
}

std::optional<LookupReport> Engine::TakeReport() {
  std::unique_lock lock(routes_mutex_);
  const std::shared_ptr<const std::vector<Peer>> peers = routes_.peers;
  lock.unlock();
  std::optional<LookupReport> report = tally_.Take();
  LatencyReport latency = drivers_->latency().Take(*peers);
  if (latency.counts.buckets.empty() && latency.waits.empty()) return report;
  latency.model = options_.cluster.model;
  latency.router = options_.router_name;
  if (!report) report.emplace();
  report->latency = std::move(latency);
  return report;
}

// Routes

void Engine::OnView(const View& view) {
  const std::lock_guard lock(routes_mutex_);
  route_maker_.SetRouters(directory_->configured_routers());
  Routes next = routes_;  // in case memory runs out
  route_maker_.Update(view, next);
  routes_ = std::move(next);
  upkeep_->SetRoutes(routes_, directory_->cut_overs().NextAfter(Now()).moment);
  ShareRoutes();
}

void Engine::OnOutage(const Status& outage) {
  const std::lock_guard lock(routes_mutex_);
  routes_.outage = outage;
  ShareRoutes();
}

void Engine::OnCutOvers() {
  const std::lock_guard lock(routes_mutex_);
  ShareRoutes();
}

void Engine::OnCaches(const VersionId& warm, CacheKeeper::Caches caches) {
  const std::lock_guard lock(routes_mutex_);
  routes_.caches = std::move(caches);
  switches_.OnPrepared(warm);
  ShareRoutes();
}

// Each driver gets the routes before any lookup that is submitted after warm_version_ has changed.
void Engine::ShareRoutes() {
  EventLoop& loop = *EventLoop::Current();
  loop.Cancel(switch_timer_);
  if (const Time next = switches_.Advance(directory_->cut_overs(), Now(), routes_); next != kNever)
    switch_timer_ = loop.At(next, [this] { OnCutOvers(); });
  const auto shared = std::make_shared<const Routes>(routes_);
  for (const auto& driver : drivers()) driver->SetRoutes(shared);
  const VersionPtr pinned = shared->Pin(0);
  warm_version_ = pinned ? pinned->number() : 0;
  prepared_version_ = std::max(warm_version_.load(), switches_.Prepared(*shared));
}

// Lookups

bool Engine::OwnsThisThread() const {
  const EventLoop* current = EventLoop::Current();
  return current == view_loop_ || std::ranges::find(loops_, current) != loops_.end();
}

bool Engine::OutranksCaller() const {
  return is_side_door_open_ && !OwnsThisThread() && SchedulingRank() > rank_;
}

void Engine::Submit(PendingLookup lookup) {
  if (!lookup.relayed) {
    if (const Status valid = ValidateRequest(lookup.request); !valid.ok()) return lookup.Fail(valid);
  }
  drivers_->Submit(std::move(lookup));
}

}  // namespace sheaf
