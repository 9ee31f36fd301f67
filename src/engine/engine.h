// The routing engine. There is one in each client, and one in each router.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/log_hook.h"
#include "config/cluster_config.h"
#include "driver/driver_pool.h"
#include "engine/lookup_tally.h"
#include "engine/side_door.h"
#include "hot/cache_upkeep.h"
#include "sheaf/client.h"
#include "view/directory.h"
#include "view/route_maker.h"
#include "view/switch_queue.h"

namespace sheaf {

inline constexpr int kMaxEngineThreads = 256;

struct EngineOptions {
  ClusterConfig cluster;    // a router's path is ignored
  std::string router_name;  // if the engine is a router's
  int threads = 1;
  std::vector<int> cpus;  // if not empty, thread i runs on cpus[i % size]
  bool defences = true;
  bool reports_traffic = true;
  ThreadLogHook log;  // if set, takes the log lines of the engine's threads
  std::shared_ptr<SharedBudget> budget = std::make_shared<SharedBudget>();  // so copies of these share it
};

//   Submit() -> DriverPool -> Driver: Dispatcher -> Flight -> nodes, routers
//                               ^ Routes <- Directory (views), CacheUpkeep (caches, cut-over)
//
// A lookup is answered from the warm version if that meets its min_version, and otherwise from the newest.
// The engine keeps no floor: ordering answers is the client's job. All methods may be called from any thread.
// Destroying it cancels its lookups.
class Engine final : private Dispatcher::Host, private Directory::Listener, private CacheKeeper::Host {
 public:
  // A shortage of threads, descriptors or memory is kNoSpace.
  static Result<std::unique_ptr<Engine>> Start(EngineOptions options, const Security& security);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine();

  // Waits for a view, then until each thread has tried each of its peers or `timeout` is nearly over.
  // `interrupted` is as for Directory::Sync().
  Status WaitUntilReady(Duration timeout, const std::function<bool()>& interrupted = {});

  void Submit(PendingLookup lookup) override;
  // For a client's callers. `start` is all that starts a lookup under any lock. One of the engine's threads
  // runs it for a caller of lower priority, which could lose its processor meanwhile and stop all other
  // lookups.
  template <class Task>
  void RunForCaller(Task start) {
    OutranksCaller() ? side_door_->Post(std::move(start)) : start();
  }

  ClientCounters counters() const;
  // What a client records here is reported to the servers.
  LookupTally& tally() { return tally_; }
  // Waits for each thread.
  ClientMetrics Metrics() const;
  Directory& directory() { return *directory_; }
  const Currency& currency() const { return directory_->currency(); }
  CacheUpkeep& cache_upkeep() { return *upkeep_; }
  // The version that a lookup with no floor would now get, or 0.
  uint64_t warm_version() const { return warm_version_; }
  // The same, or a later one that only waits for its cut-over.
  uint64_t prepared_version() const { return prepared_version_; }
  // Whether a lookup has lately been refused for overload.
  bool IsOverloaded(Time now) const;
  // For a router's replies.
  ThreadLoad load() { return drivers_->timetable().load(); }
  // A router counts here the calls that it has yet to answer.
  std::atomic<size_t>& open_calls() { return drivers_->timetable().open_calls; }
  const std::vector<EventLoop*>& loops() const { return loops_; }
  // If so, the calling thread must not destroy it.
  bool OwnsThisThread() const;

 private:
  explicit Engine(EngineOptions options);
  Status StartThreads(const Security& security);
  Result<std::unique_ptr<EventLoop>> StartLoop(const std::string& name) const;
  Driver::Options DriverOptions(size_t thread, const Security& security) const;
  std::span<const std::unique_ptr<Driver>> drivers() const {
    return drivers_ ? drivers_->all() : std::span<const std::unique_ptr<Driver>>();
  }
  bool is_router() const { return !options_.router_name.empty(); }
  bool is_busy() const { return is_router() || options_.threads > 1; }

  void OnView(const View& view) override;
  void OnOutage(const Status& outage) override;
  void OnCutOvers() override;
  std::optional<LookupReport> TakeReport() override;
  void OnCaches(const VersionId& warm, CacheKeeper::Caches caches) override;
  void ShareRoutes();  // on the directory's thread

  void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) override {
    if (options_.reports_traffic) upkeep_->Sample(lookup, version, now);
  }

  bool OutranksCaller() const;

  LookupTally tally_;
  const EngineOptions options_;
  std::atomic<uint64_t> warm_version_ = 0;
  std::atomic<uint64_t> prepared_version_ = 0;
  SwitchQueue switches_;           // the directory's thread only
  EventLoop::Timer switch_timer_;  // the same

  std::mutex routes_mutex_;
  RouteMaker route_maker_;  // guarded by routes_mutex_
  Routes routes_;           // guarded by routes_mutex_

  std::vector<EventLoop*> loops_;
  const int rank_;                       // of its threads, as SchedulingRank() gives it
  std::shared_ptr<SideDoor> side_door_;  // to a client's first thread
  std::atomic<bool> is_side_door_open_ = false;
  std::unique_ptr<Directory> directory_;
  std::unique_ptr<DriverPool> drivers_;
  EventLoop* view_loop_ = nullptr;       // the directory's
  std::unique_ptr<CacheUpkeep> upkeep_;  // on the directory's loop
};

}  // namespace sheaf
