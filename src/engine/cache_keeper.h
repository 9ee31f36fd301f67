// Keeps an engine's hot cache current, and decides when the engine cuts over to a new version.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/metrics.h"
#include "batch/lookup.h"
#include "batch/routes.h"
#include "cache/hot_cache.h"
#include "cache/hot_list.h"
#include "model/read_messages.h"

namespace sheaf {

// On a thread of its own, it counts sampled requests and builds a new cache whenever a new version appears or
// the hot list has moved on. Rows are fetched by ordinary lookups of that exact version, one chunk at a time.
// A version becomes the warm one only with its cache filled, so a cut-over causes no burst of misses. A fill
// that takes too long stops short rather than hold the version back. Every row is fetched afresh
// as often as a node checks its own, so damage on either side does not last.
class CacheKeeper {
 public:
  // The engine. It is called on the keeper's thread.
  class Host {
   public:
    virtual void Submit(PendingLookup lookup) = 0;
    virtual void OnWarm(const VersionId& version, std::shared_ptr<const HotCache> cache) = 0;
    // What a client has sampled since its last report.
    virtual void ReportTraffic(const Traffic& traffic) = 0;

   protected:
    ~Host() = default;
  };

  struct Options {
    bool in_router = false;
    std::optional<uint64_t> cache_bytes;  // with 0 it only follows versions and counts traffic
  };

  CacheKeeper(Host& host, Options options);
  CacheKeeper(const CacheKeeper&) = delete;
  CacheKeeper& operator=(const CacheKeeper&) = delete;
  ~CacheKeeper() { Stop(); }

  // Any thread.
  void SetNewest(std::shared_ptr<const VersionRoutes> version);
  // Offers a lookup that the version can answer. Nearly all are declined, at the cost of one atomic read.
  void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now);
  // A router's: its own callers' by name, and what clients have reported.
  Traffic traffic() const;
  void AddTraffic(const Traffic& traffic);
  uint64_t fetched_bytes() const { return fetched_bytes_.value(); }
  // Waits for the lookup that it has in flight, if any.
  void Stop();

 private:
  struct OwnedRequest {
    std::vector<std::string> tables;
    std::vector<uint32_t> lengths;
    std::vector<uint64_t> ids;
    bool whole = true;  // not just the part of a lookup that a client routed
  };
  using IdsByTable = std::vector<std::vector<uint64_t>>;

  size_t CapacityFor(const Manifest& manifest) const;
  void Run();
  void Learn(const VersionRoutes& version, const std::vector<OwnedRequest>& samples);
  void Rebuild(const VersionRoutes& version);
  std::shared_ptr<const HotCache> Fill(const Manifest& manifest, const IdsByTable& ids);
  void Fetch(const Manifest& manifest, const OwnedRequest& chunk, HotCache& cache);

  Host& host_;
  const Options options_;
  Counter fetched_bytes_;
  std::atomic<Time> next_sample_{};
  std::atomic<Duration> time_per_sampled_id_;
  std::atomic<bool> stopping_ = false;

  // The keeper's thread only.
  HotList hot_list_{0};
  VersionId warm_;
  Time check_at_;  // when the rows are next fetched afresh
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
