// Answers readers' calls (model/shard_call.h).
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <set>
#include <vector>

#include "model/client_count.h"
#include "model/version_news.h"
#include "shard/miss_check.h"
#include "shard/model_index.h"
#include "shard/shard_metrics.h"
#include "shard/table_sampler.h"
#include "store/store.h"

namespace sheaf {

// Any thread may call. It takes no lock and asks no catalog: a copy's key names immutable content, so
// whatever the store holds under the key is the right answer, whether or not this node has heard that it was
// published. Only a caller whose rights leave out some models must wait until the node knows whose it is.
class ReadPath {
 public:
  // `turn` is as for VersionNews.
  explicit ReadPath(double turn = 0) : news_(turn) {}

  // The reply, from exactly the named version and shard, or kVersionUnavailable. A malformed or oversized
  // call is refused too, and so is one that has `waited` past its deadline. An empty call is a probe, and
  // gets an empty reply. One that meets damaged memory gets kCorrupt. `call` must be 8-byte aligned.
  Result<Bytes> Answer(ByteSpan call, Duration waited = {}, ThreadLoad load = {},
                       const ModelScope& scope = {}, uint64_t connection = 0) const;

  // While the store is null, as it is at first, everything is refused. It must outlive all calls to Answer.
  void Serve(const ShardStore* store) { store_.store(store, std::memory_order_release); }

  // Returns the refusal for a call or a scan that has met damage.
  Status NoteDamaged(const CopyKey& key) const;
  // The copies that have been noted since the last time.
  std::vector<CopyKey> TakeDamaged();

  MissCheck& misses() { return misses_; }
  TableSampler& sampler() { return sampler_; }
  ModelIndex& models() { return models_; }
  const ModelIndex& models() const { return models_; }

  // It rides on every reply.
  VersionNews& news() { return news_; }
  const VersionNews& news() const { return news_; }
  ClientCount& clients() const { return clients_; }

 private:
  Result<Bytes> Gather(ByteSpan payload, Duration waited, ThreadLoad load, const ModelScope& scope,
                       uint64_t connection) const;

  std::atomic<const ShardStore*> store_ = nullptr;
  VersionNews news_;
  mutable ClientCount clients_;
  MissCheck misses_;
  ModelIndex models_;
  ShardMetrics metrics_ = ShardMetrics::Get();
  mutable TableSampler sampler_;
  mutable std::mutex damaged_mutex_;  // taken only by a call that has met damage
  mutable std::set<CopyKey> damaged_;
};

}  // namespace sheaf
