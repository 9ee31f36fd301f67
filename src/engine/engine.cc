#include "engine/engine.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "base/file.h"
#include "base/log.h"
#include "base/reserve.h"
#include "base/thread.h"
#include "wire/pass_book.h"

namespace sheaf {
namespace {

constexpr Duration kOverloadMemory = 100ms;
// A connection is no longer read once it has about 2,000 calls open, and these may all be one caller's.
constexpr size_t kManyOpenCalls = 1000;
constexpr size_t kFilesPerConnection = 4;  // the rest of the host's descriptors are left to it
constexpr size_t kFilesPerThread = 4;
constexpr size_t kFilesForViews = 9;  // and hot lists, and the side door

// Flights are to replace the old read path. They are off since they gain nothing yet and refuse
// lookups that it answers (journal/flights.md). Turn them on only to test or time them.
bool UsesFlights() {
  const char* path = std::getenv("SHEAF_READ_PATH");  // NOLINT(concurrency-mt-unsafe)
  return path != nullptr && std::string_view(path) == "flights";
}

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
      call_counters_{
          .calls = Counter(&GetCounter("sheaf_engine_calls_total", "Calls made, not counting hedges.")),
          .hedges = Counter(&GetCounter("sheaf_engine_hedges_total", "Hedges of those calls."))},
      route_maker_(options_.router_name, options_.cluster.routers, RandomSeed()),
      queue_(options_.threads, options_.budget),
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
  if (UsesFlights())
    drivers_ =
        std::make_unique<DriverPool>(static_cast<Dispatcher::Host&>(*this), *directory_, options_.budget);
  if (drivers_ && UsesDatagrams())
    passes_ = std::make_unique<PassBook>(*view_loop_, security, options_.cluster.model);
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
    if (drivers_) {
      drivers_->Add(std::move(loop), DriverOptions(thread, security));
      continue;
    }
    const Worker::Options options{
        .paths = {.path = options_.cluster.path,
                  .zone = options_.cluster.zone,
                  .thread = thread,
                  .most_connections = OpenFileLimit() / kFilesPerConnection / options_.threads,
                  .usual_in_process = OpenFileLimit() / kFilesPerConnection,
                  .most_in_process = OpenFileLimit() - (OpenFileLimit() / kFilesPerConnection),
                  .most_in_need =
                      (kFilesPerConnection - 1) * OpenFileLimit() / kFilesPerConnection / options_.threads,
                  .other_files = kFilesPerThread + (thread == 0 ? kFilesForViews : 0),
                  .all_lanes = is_busy(),
                  .in_router = is_router()},
        .security = security,
        .defences = options_.defences,
        .owns_loop = !is_router(),
        .counters = call_counters_};
    workers_.push_back(std::make_unique<Worker>(static_cast<BatchRunner::Host&>(*this), *directory_,
                                                std::move(loop), options));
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
          .owns_loop = !is_router(),
          .passes = passes_.get()};
}

Engine::~Engine() {
  Lookups queued;
  {
    const std::lock_guard lock(queue_mutex_);
    stopping_ = true;
    queued = queue_.TakeAll();
  }
  if (is_side_door_open_.exchange(false)) loops_.front()->Call([this] { side_door_->RunAll(); });
  for (const PendingLookup& lookup : queued) lookup.Cancel();
  if (upkeep_) upkeep_->Stop();
  if (directory_) directory_->Stop();
  for (const auto& worker : workers_) worker->Stop();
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
    for (const auto& worker : workers_) worker->PrepareForSecondOpinions();
    for (const auto& driver : drivers()) driver->PrepareForDoubt();
    patience = std::max<Duration>(patience, HedgedCaller::kSilence + 10ms);
  }
  const Time patient_until = std::min(deadline, Now() + patience);
  const auto progress = [&](size_t thread) {
    if (drivers_) return drivers()[thread]->progress();
    const auto [settled, any_connected, why] = workers_[thread]->progress();
    return Driver::Progress{settled, any_connected, why};
  };
  for (size_t thread = 0; thread < loops_.size(); ++thread) {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (interrupted && interrupted()) return Error(Code::kCancelled, "interrupted");
      const auto [settled, any_connected, why] = progress(thread);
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
  if (drivers_)
    return drivers_->timetable().last_refusal.load(std::memory_order_relaxed) > now - kOverloadMemory;
  return now < overloaded_until_.load(std::memory_order_relaxed);
}

ClientCounters Engine::counters() const {
  if (drivers_) {
    const CallCounters& counters = drivers_->counters();
    return {counters.calls.value(), counters.hedges.value(), counters.refused.value(),
            upkeep_->fetched_bytes()};
  }
  return {.calls = call_counters_.calls.value(),
          .hedges = call_counters_.hedges.value(),
          .refused = refused_.value() + call_counters_.throttled.value(),
          .cache_fetched_bytes = upkeep_->fetched_bytes()};
}

ClientMetrics Engine::Metrics() const {
  ClientMetrics metrics = tally_.meter().Read();
  metrics.counters = counters();
  std::vector<PeerMetrics>& peers = metrics.peers;
  for (const auto& worker : workers_) std::ranges::move(worker->PeerStates(), std::back_inserter(peers));
  for (const auto& driver : drivers()) std::ranges::move(driver->PeerStates(), std::back_inserter(peers));
  std::ranges::sort(peers, [](const PeerMetrics& a, const PeerMetrics& b) {
    return std::tie(a.name, b.state) < std::tie(b.name, a.state);  // the worst state first
  });
  peers.erase(std::ranges::unique(peers, {}, &PeerMetrics::name).begin(), peers.end());
  return metrics;
}

// Routes

void Engine::OnView(const View& view) {
  const std::lock_guard lock(routes_mutex_);
  route_maker_.SetRouters(directory_->configured_routers());
  Routes next = routes_;  // in case memory runs out
  route_maker_.Update(view, next);
  routes_ = std::move(next);
  if (passes_) {
    // A router's own path is direct, but other routers have permits ready.
    const bool asks_routers = is_router() || options_.cluster.path != LookupPath::kDirect;
    passes_->Follow(asks_routers ? view.routers : std::vector<NodeInfo>(),
                    options_.cluster.path != LookupPath::kRouters ? view.nodes : std::vector<NodeInfo>());
  }
  upkeep_->SetRoutes(routes_);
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

// Each worker gets the routes before any lookup that is submitted after warm_version_ has changed.
void Engine::ShareRoutes() {
  EventLoop& loop = *EventLoop::Current();
  loop.Cancel(switch_timer_);
  if (const Time next = switches_.Advance(directory_->cut_overs(), Now(), routes_); next != kNever)
    switch_timer_ = loop.At(next, [this] { OnCutOvers(); });
  const auto shared = std::make_shared<const Routes>(routes_);
  {
    const std::lock_guard lock(queue_mutex_);
    queue_routes_ = shared;
  }
  for (const auto& worker : workers_) worker->SetRoutes(shared);
  for (const auto& driver : drivers()) driver->SetRoutes(shared);
  const VersionPtr pinned = shared->Pin(0);
  warm_version_ = pinned ? pinned->number() : 0;
  prepared_version_ = std::max(warm_version_.load(), switches_.Prepared(*shared));
}

// Lookups

bool Engine::OutranksCaller() const {
  return is_side_door_open_ && !OwnsThisThread() && SchedulingRank() > rank_;
}

void Engine::Submit(PendingLookup lookup) {
  if (!lookup.relayed) {
    if (const Status valid = ValidateRequest(lookup.request); !valid.ok()) return lookup.Fail(valid);
  }
  if (drivers_) return drivers_->Submit(std::move(lookup));
  if (lookup.request.cancel.stop_possible()) MakeCancellable(lookup);
  Enqueue(std::move(lookup));
}

void Engine::Enqueue(PendingLookup lookup) {
  std::unique_lock lock(queue_mutex_);
  if (stopping_ || lookup.cancelled()) {
    lock.unlock();
    return lookup.Cancel();
  }
  if (lookup.fills_cache) {
    // The keeper has little in flight, and overload is when its cache is needed most.
    Worker& worker = *workers_[fills_++ % workers_.size()];
    lock.unlock();
    return worker.Start({std::move(lookup)});
  }
  const VersionPtr version = queue_routes_->VersionFor(lookup);
  if (version && !lookup.relayed) {
    if (Result<SchemaPtr> schema = version->SchemaOf(lookup); schema.ok()) lookup.schema = *std::move(schema);
  }
  const size_t row_bytes = version ? version->RowBytesOf(lookup) : 0;
  queue_.Add(std::move(lookup), row_bytes);
  DecideSoon(std::move(lock));
}

void Engine::DecideSoon(std::unique_lock<std::mutex> lock) {
  const std::optional<size_t> own = OwnThread();
  if (!own) return Decide(std::move(lock));
  if (std::exchange(decision_posted_, true)) return;
  workers_[*own]->loop().Post([this] {
    std::unique_lock deciding(queue_mutex_);
    decision_posted_ = false;
    Decide(std::move(deciding));
  });
}

void Engine::MakeCancellable(PendingLookup& lookup) {
  // It only posts, so the callback's destructor, which waits for it, waits for no lock that a lookup holds.
  const auto review = [this] {
    const UseReserve reserve;
    for (const auto& worker : workers_) worker->ReviewAll();
    queue_review_.Request(workers_.front()->loop());
  };
  auto watch = std::make_shared<std::stop_callback<decltype(review)>>(lookup.request.cancel, review);
  lookup.done = [watch = std::move(watch), done = std::move(lookup.done)](AnswerPtr answer) {
    done(std::move(answer));
  };
}

void Engine::ReviewQueue() {
  std::unique_lock lock(queue_mutex_);
  queue_.ReviewAll();
  Decide(std::move(lock));
}

void Engine::Release(size_t thread, size_t bytes, size_t late_bytes) {
  std::unique_lock lock(queue_mutex_);
  queue_.Release(thread, bytes, late_bytes);
  if (!queue_.empty()) DecideSoon(std::move(lock));
}

void Engine::Burden(size_t thread, size_t bytes) {
  const std::lock_guard lock(queue_mutex_);
  queue_.Burden(thread, bytes);
}

bool Engine::OthersWait(Time now) const {
  return is_queue_blocked_ || IsOverloaded(now) || options_.budget->has_line() ||
         open_calls_ >= kManyOpenCalls;
}

void Engine::OnSlowLookup(const std::string& trace) { LogWarning(trace); }

std::optional<size_t> Engine::OwnThread() const {
  const EventLoop* current = EventLoop::Current();
  for (size_t thread = 0; current != nullptr && thread < loops_.size(); ++thread) {
    if (loops_[thread] == current) return thread;
  }
  return std::nullopt;
}

void Engine::Decide(std::unique_lock<std::mutex> lock) {
  const std::optional<size_t> own = OwnThread();
  const Time now = Now();
  LookupQueue::Decisions decisions = queue_.Decide(now, own);
  is_queue_blocked_.store(decisions.is_blocked, std::memory_order_relaxed);
  // An alarm that is overdue is on a thread that has stalled.
  const bool sets_alarm =
      decisions.decide_again_at != kNever && (decisions.decide_again_at < alarm_at_ || alarm_at_ < now);
  if (sets_alarm) alarm_at_ = decisions.decide_again_at;
  const size_t alarm_thread = own.value_or(queue_.least_loaded_thread());
  lock.unlock();  // a thread that is woken may take this one's processor

  for (auto& [thread, lookups] : decisions.dispatches) {
    if (!workers_[thread]->StartHere(lookups)) workers_[thread]->Start(std::move(lookups));
  }
  EventLoop& loop = workers_[alarm_thread]->loop();
  if (!decisions.refused.empty()) {
    refused_.Add(decisions.refused.size());
    overloaded_until_.store(now + kOverloadMemory, std::memory_order_relaxed);
    const auto refuse = [refused = std::make_shared<Lookups>(std::move(decisions.refused))] {
      const AnswerPtr overloaded =
          FailedAnswer({Code::kOverloaded, "this process has too much work in flight"});
      for (const PendingLookup& lookup : *refused)
        lookup.cancelled() ? lookup.Cancel() : lookup.done(overloaded);
    };
    if (!loop.Post(refuse)) refuse();
  }
  if (!sets_alarm) return;
  loop.Post([this, &loop, when = decisions.decide_again_at] {
    loop.At(when, [this, when] {
      std::unique_lock ringing(queue_mutex_);
      if (alarm_at_ == when) alarm_at_ = kNever;
      Decide(std::move(ringing));
    });
  });
}

}  // namespace sheaf
