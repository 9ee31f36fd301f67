// The routing engine. It lives in a router, or in the client library in direct mode.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "config/cluster_config.h"
#include "routing/cache_keeper.h"
#include "routing/directory.h"
#include "routing/intake.h"
#include "routing/lookup.h"
#include "routing/routes.h"
#include "routing/worker.h"

namespace sheaf {

inline constexpr int kMaxEngineThreads = 256;

struct EngineOptions {
  ClusterConfig cluster;
  std::string router_name;  // if the engine is a router's
  int threads = 1;
  std::vector<int> cpus;  // if not empty, thread i runs on cpus[i % size]
  bool cache = true;
  bool defences = true;
};

//   Submit() -> Intake -> Workers: Boarding -> Flight -> Courier -> HedgedCaller -> Links -> shard nodes
//                          ^ Routes <- Directory (views), CacheKeeper (cache, cut-over)
//
// A lookup is answered from the warm version if that meets its min_version, and otherwise from the newest,
// uncached. The engine keeps no floor: ordering answers is the client's job. All methods may be called from
// any thread.
class Engine final : public LookupService {
 public:
  Engine(EngineOptions options, const Security& security);
  ~Engine() override;

  // Waits for a view, then until each thread has tried each replica or `timeout` is nearly over.
  Status WaitUntilReady(Duration timeout);

  void Submit(PendingLookup lookup) override;
  ClientCounters counters() const override;
  Directory& directory() override { return *directory_; }

  // The version that a lookup with no floor would now get, or 0.
  uint64_t warm_version() const { return warm_version_; }
  const Crew& crew() const { return crew_; }
  Traffic traffic() const { return keeper_->traffic(); }

 private:
  void OnView(const View& view);
  void OnWarm(uint64_t version, std::shared_ptr<const HotCache> cache);
  void ShareRoutes();
  void SetWaiting(size_t thread, bool waiting);
  // Acts on the intake's decisions. Takes over a lock on intake_mutex_.
  void Decide(std::unique_lock<std::mutex> lock);
  void ResolveAgain(PeerId peer);

  const EngineOptions options_;
  HedgedCaller::Counters call_counters_;
  Counter refused_;
  std::atomic<uint64_t> warm_version_ = 0;

  std::mutex routes_mutex_;
  PeerTable peer_table_;  // the directory's thread only
  Routes routes_;         // guarded by routes_mutex_

  std::mutex intake_mutex_;
  Intake intake_;                         // guarded by intake_mutex_
  Time alarm_at_ = kNever;                // guarded by intake_mutex_
  size_t fills_ = 0;                      // guarded by intake_mutex_
  bool stopping_ = false;                 // guarded by intake_mutex_
  EventLoop alarm_loop_{"sheaf-intake"};  // under load, lookups arrive often enough to make it needless

  Crew crew_;
  std::vector<std::unique_ptr<Worker>> workers_;
  Worker::Context context_;
  std::unique_ptr<CacheKeeper> keeper_;
  std::unique_ptr<Directory> directory_;
};

}  // namespace sheaf
