// Keeps an engine's hot cache current, and decides when the engine cuts over to a new version.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "model/read_messages.h"
#include "routing/hot_cache.h"
#include "routing/hot_list.h"
#include "routing/lookup.h"
#include "routing/routes.h"

namespace sheaf {

// On a thread of its own, it counts sampled requests and builds a new cache whenever a new version appears or
// the hot list has moved on. Rows are fetched by ordinary lookups of that exact version, one chunk at a time.
// A version becomes the warm one only with its cache filled, so a cut-over causes no burst of misses. A fill
// that takes too long stops short rather than hold the version back.
class CacheKeeper {
 public:
  static constexpr uint64_t kRowsPerCachedId = 1000;

  struct Options {
    bool cache;  // otherwise it only follows versions and counts traffic
    std::function<void(PendingLookup)> submit;
    std::function<void(uint64_t version, std::shared_ptr<const HotCache>)> on_warm;
  };

  explicit CacheKeeper(Options options);
  CacheKeeper(const CacheKeeper&) = delete;
  CacheKeeper& operator=(const CacheKeeper&) = delete;
  ~CacheKeeper() { Stop(); }

  // Any thread.
  void SetNewest(std::shared_ptr<const VersionRoutes> version);
  // Offers a valid request. Nearly all are declined, at the cost of one atomic read.
  void Sample(const Request& request, Time now);
  Traffic traffic() const;
  // Waits for the lookup that it has in flight, if any.
  void Stop();

 private:
  struct OwnedRequest {
    std::vector<std::string> tables;
    std::vector<uint32_t> lengths;
    std::vector<uint64_t> ids;
  };
  using IdsByTable = std::vector<std::vector<uint64_t>>;

  void Run();
  void Learn(const VersionRoutes& version, const std::vector<OwnedRequest>& samples);
  void Rebuild(const VersionRoutes& version);
  std::shared_ptr<const HotCache> Fill(const Manifest& manifest, const IdsByTable& ids);
  void Fetch(const Manifest& manifest, const OwnedRequest& chunk, HotCache& cache) const;

  const Options options_;
  std::atomic<Time> next_sample_{};
  std::atomic<Duration> time_per_sampled_id_;
  std::atomic<bool> stopping_ = false;

  // The keeper's thread only.
  HotList hot_list_{0};
  uint64_t warm_version_ = 0;
  std::shared_ptr<const HotCache> cache_;
  std::vector<std::shared_ptr<const HotCache>> replaced_;  // freed here, once no serving thread uses them

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::shared_ptr<const VersionRoutes> newest_;  // guarded by mutex_
  std::vector<OwnedRequest> samples_;            // guarded by mutex_
  size_t sampled_ids_ = 0;                       // guarded by mutex_
  Traffic traffic_;                              // guarded by mutex_

  std::thread thread_;
};

}  // namespace sheaf
