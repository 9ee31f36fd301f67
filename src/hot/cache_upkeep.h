// All that an engine does for its hot cache and for the planner, away from its lookups.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "base/memory_ledger.h"
#include "cache/traffic_tally.h"
#include "hot/cache_keeper.h"
#include "hot/change_book.h"
#include "hot/hot_list_keeper.h"
#include "hot/hot_list_link.h"

namespace sheaf {

//   a client:  Sample() -> HotListLink <-> a router's HotListService
//                               `-> CacheKeeper -> CacheFiller
//   a router:  Sample() -> HotListKeeper -> CacheKeeper -> CacheFiller
//
// A quiet client sees too little to know what is hot, so it sends a router a lookup now and then, and gets
// the lists that the router has made of all its clients' samples. With no router in reach it learns alone. A
// router's own cache follows what is asked of the router, which is what clients neither cache nor fetch
// directly.
//
// The keeper hears of a version once its changes are known, or cannot be. A router has them from the nodes,
// in its ChangeBook, and a client from its router.
//
// It runs on a loop that the engine has anyway. A router's has one more thread, for bulk work. All methods
// may be called from any thread.
class CacheUpkeep final : private CacheKeeper::Host {
 public:
  struct Options {
    bool in_router = false;
    std::optional<uint64_t> cache_bytes;  // with 0 it only follows versions and samples traffic
    CacheUse use = CacheUse::kBusy;
  };

  // For all of a server's caches.
  static constexpr MemoryPart kMemory{.one_in = 2};

  // A shortage of threads throws, as it does for an EventLoop.
  CacheUpkeep(CacheKeeper::Host& host, EventLoop& loop, const Security& security, Options options);
  CacheUpkeep(const CacheUpkeep&) = delete;
  CacheUpkeep& operator=(const CacheUpkeep&) = delete;
  // After Stop(), and after the loop has stopped.
  ~CacheUpkeep() = default;

  // `switch_at` is the moment of the next cut-over, or kNever.
  void SetRoutes(const Routes& routes, Time switch_at);
  // Of Options::cache_bytes, where several engines share that. At first it is all.
  void SetShare(double share);
  // What the cache would take in a cut-over, if memory were no object.
  uint64_t wanted_memory() const { return wanted_memory_; }
  // The cache shrinks to fit this. At first it is all of kMemory.
  void SetMemory(uint64_t bytes);
  // Offers a lookup that the version can answer. Nearly all are declined, at the cost of a count.
  void Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now);
  // Before the loop stops. A client that has made only a lookup or so waits briefly for its sample to arrive.
  void Stop();

  // For RouterState.
  uint64_t filled_version() const { return filled_version_; }
  // The steady list that the cache follows.
  HotListPtr steady_list();
  // Fills the cache from another router's list, and waits for that, for at most `timeout`.
  void FillFrom(HotList steady, Duration timeout);
  // A router's, as in ChangeBook::Get.
  void GetChangesFor(const GetChanges& request, ChangeBook::Done done);
  // Between two of a router's, as in HotListKeeper.
  void TakeAfter(const CacheUpkeep& other) { own_lists_->TakeAfter(*other.own_lists_); }

  // A router's: of callers that have no engine, and whatever else is added to it.
  TrafficTally& tally() { return traffic_; }
  uint64_t fetched_bytes() const { return keeper_.fetched_bytes(); }

 private:
  void Submit(PendingLookup lookup) override { host_.Submit(std::move(lookup)); }
  void OnCaches(const VersionId& warm, CacheKeeper::Caches caches) override;
  void OnRoutes(std::vector<VersionPtr> versions, std::vector<std::string> routers);
  void TellKeeper();
  void AskChanges(const VersionPtr& version, int tries_left);
  void TakeChanges(const VersionPtr& version, const ChangesPtr& changes);
  uint64_t ReviewCacheBytes();
  void CountOlderRead(uint64_t version, size_t ids);
  void NoteOlderReads();
  void TakeSamples();
  void Report(LookupSample sample);
  void Learn(std::vector<LookupSample> samples);

  CacheKeeper::Host& host_;
  EventLoop& loop_;
  const Options options_;
  const std::unique_ptr<EventLoop> bulk_;  // a router's
  TrafficTally traffic_;
  std::atomic<Time> next_sample_{};  // kNever while one is being taken or reported
  std::atomic<uint32_t> lookups_since_sample_ = 0;
  std::atomic<uint64_t> reports_ = 0;
  std::atomic<uint64_t> newest_number_ = 0;
  std::atomic<uint64_t> filled_version_ = 0;
  std::atomic<uint64_t> wanted_memory_ = 0;
  std::atomic<bool> older_was_read_ = false;
  std::array<std::atomic<uint64_t>, 64> older_ids_{};  // read in this second, by version, modulo its size

  std::mutex mutex_;
  std::condition_variable reported_;
  std::vector<LookupSample> samples_;  // guarded by mutex_; a router's

  // The loop's thread only.
  std::vector<VersionPtr> older_;
  bool is_forgotten_ = false;
  bool has_versions_ = false;
  Counter& followed_ = GetCounter("sheaf_cache_followed_versions_total",
                                  "Versions for which the hot cache learned which rows had changed.");
  Counter& refilled_ =
      GetCounter("sheaf_cache_refilled_versions_total",
                 "Versions for which it could not, and checked all rows of the changed tables.");
  VersionPtr newest_;  // perhaps only coming
  Time switch_at_ = kNever;
  Random random_{RandomSeed()};
  bool awaits_changes_ = false;
  uint64_t cache_bytes_ = 0;
  double share_ = 1;
  uint64_t memory_ = kMemory.bytes();
  CacheKeeper keeper_;
  std::unique_ptr<HotListKeeper> own_lists_;  // a client has one only once it has been cut off
  std::unique_ptr<HotListLink> link_;         // a client's
  std::unique_ptr<RpcClient> nodes_;          // a router's, as is the book
  std::unique_ptr<ChangeBook> changes_;
};

}  // namespace sheaf
