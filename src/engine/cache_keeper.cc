#include "engine/cache_keeper.h"

#include <algorithm>
#include <future>

#include "base/log.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr int kNiceness = 5;
constexpr Duration kReviewInterval = 250ms;
constexpr int kRestAfterRebuilding = 10;  // times the time that it took, unless some ID surges
// Sampled IDs a second: this many for each ID that the cache can hold, within bounds.
constexpr size_t kSamplesPerCachedId = 25;
constexpr size_t kLeastSampleRate = 50'000;
constexpr size_t kMostSampleRate = 4'000'000;
constexpr Duration kSampleBurst = 4s;        // of unused allowance, so that a new engine learns quickly
constexpr size_t kLeastSampleWeight = 100;   // a tiny request counts as this many IDs
constexpr uint64_t kTrafficMemory = 10'000;  // requests
// A cache is replaced if that would raise its hits by this share.
constexpr double kWorthwhileGain = 0.01;
constexpr size_t kChunkBytes = size_t{1} << 20;
constexpr size_t kChunkIds = 16384;
constexpr std::chrono::microseconds kChunkDeadline = 250ms;
constexpr Duration kFillTimeAtLeast = 1s;
constexpr Duration kFillTimePerId = 5us;
constexpr Duration kCheckInterval = 1h;
constexpr uint64_t kRowsPerCachedId = 1000;
constexpr uint64_t kClientCacheBytes = uint64_t{32} << 20;

Duration TimePerSampledId(size_t capacity) {
  return Duration(1s) / std::clamp(capacity * kSamplesPerCachedId, kLeastSampleRate, kMostSampleRate);
}

}  // namespace

CacheKeeper::CacheKeeper(Host& host, Options options)
    : host_(host),
      options_(options),
      fetched_bytes_(
          &GetCounter("sheaf_cache_fetched_bytes_total", "Bytes of rows fetched to fill the hot cache.")),
      time_per_sampled_id_(TimePerSampledId(0)),
      thread_([this] { Run(); }) {}

size_t CacheKeeper::CapacityFor(const Manifest& manifest) const {
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (const TableEntry& table : manifest.tables) {
    rows += table.rows;
    bytes += table.rows * table.shape.row_bytes();
  }
  const uint64_t row_bytes = std::max<uint64_t>(bytes / std::max<uint64_t>(rows, 1), 1);
  if (options_.cache_bytes) return std::min(rows, *options_.cache_bytes / row_bytes);
  return std::min(rows / kRowsPerCachedId, options_.in_router ? rows : kClientCacheBytes / row_bytes);
}

void CacheKeeper::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void CacheKeeper::SetNewest(std::shared_ptr<const VersionRoutes> version) {
  {
    const std::lock_guard lock(mutex_);
    newest_ = std::move(version);
  }
  wake_.notify_one();
}

void CacheKeeper::Sample(const PendingLookup& lookup, const VersionRoutes& version, Time now) {
  const Request& request = lookup.request;
  Time due = next_sample_.load(std::memory_order_relaxed);
  if (now < due || lookup.fills_cache) return;
  const size_t weight =
      std::max(request.ids.size() + request.tables.size() + lookup.sections.size(), kLeastSampleWeight);
  const Time next = std::max(due, now - kSampleBurst) + (time_per_sampled_id_.load() * weight);
  if (!next_sample_.compare_exchange_strong(due, next)) return;
  OwnedRequest sample{.tables = {request.tables.begin(), request.tables.end()},
                      .lengths = {request.lengths.begin(), request.lengths.end()},
                      .ids = {request.ids.begin(), request.ids.end()},
                      .whole = lookup.sections.empty()};
  for (const CallSection& section : lookup.sections) {
    sample.tables.push_back(version.manifest().tables[section.table].name);
    sample.lengths.push_back(section.count);
  }
  const std::lock_guard lock(mutex_);
  if (sampled_ids_ > kMostSampleRate) return;  // the keeper is behind
  sampled_ids_ += weight;
  samples_.push_back(std::move(sample));
}

Traffic CacheKeeper::traffic() const {
  const std::lock_guard lock(mutex_);
  return traffic_;
}

void CacheKeeper::Run() {
  NameThread("sheaf-cache");
  RunInShortTurns(kNiceness);
  Time next_rebuild;
  for (;;) {
    std::unique_lock lock(mutex_);
    const auto has_new_version = [&] { return newest_ && newest_->manifest().id() != warm_; };
    wake_.wait_for(lock, kReviewInterval, [&] { return stopping_ || has_new_version(); });
    if (stopping_) return;
    const bool cutting_over = has_new_version();
    const std::shared_ptr<const VersionRoutes> version = newest_;
    const std::vector<OwnedRequest> samples = std::exchange(samples_, {});
    sampled_ids_ = 0;
    lock.unlock();

    std::erase_if(replaced_, [](const auto& cache) { return cache.use_count() <= 1; });
    if (!version) continue;
    Learn(*version, samples);
    const Time start = Now();
    const bool urgent = hot_list_.TakeSurge() || cutting_over || (cache_ && start >= check_at_);
    if (!urgent && (samples.empty() || start < next_rebuild)) continue;
    Rebuild(*version);
    next_rebuild = start + ((Now() - start) * kRestAfterRebuilding);
  }
}

void CacheKeeper::Learn(const VersionRoutes& version, const std::vector<OwnedRequest>& samples) {
  const size_t capacity = CapacityFor(version.manifest());
  if (capacity > 2 * hot_list_.capacity()) {
    hot_list_ = HotList(capacity);
    time_per_sampled_id_ = TimePerSampledId(capacity);
  }
  Traffic seen;
  for (const OwnedRequest& sample : samples) {
    std::span<const uint64_t> ids = sample.ids;
    for (size_t i = 0; i < sample.tables.size(); ++i) {
      if (capacity > 0) hot_list_.Observe(sample.tables[i], ids.first(sample.lengths[i]));
      ids = ids.subspan(sample.lengths[i]);
      if (sample.whole) seen.ids[sample.tables[i]] += sample.lengths[i];
    }
    seen.requests += sample.whole ? 1 : 0;
  }
  if (seen.requests > 0) options_.in_router ? AddTraffic(seen) : host_.ReportTraffic(seen);
}

void CacheKeeper::AddTraffic(const Traffic& traffic) {
  const std::lock_guard lock(mutex_);
  const uint64_t requests = std::min(traffic.requests, kTrafficMemory);
  traffic_.requests += requests;
  for (const auto& [table, ids] : traffic.ids) {
    if (newest_ && newest_->FindTable(table).ok())
      traffic_.ids[table] += std::min(ids, requests * kMaxRequestIds);
  }
  if (traffic_.requests < kTrafficMemory) return;
  traffic_.requests /= 2;
  for (auto& [table, ids] : traffic_.ids) ids /= 2;
  std::erase_if(traffic_.ids, [](const auto& entry) { return entry.second == 0; });
}

void CacheKeeper::Rebuild(const VersionRoutes& version) {
  const Manifest& manifest = version.manifest();
  const bool reusable = manifest.id() == warm_ && Now() < check_at_;
  IdsByTable ids(manifest.tables.size());
  double hits = 0;
  double new_hits = 0;
  for (const HotList::Entry& entry : hot_list_.Hottest(manifest, CapacityFor(manifest))) {
    if (ids[entry.table].size() == HotCache::kMaxIdsPerTable) continue;
    ids[entry.table].push_back(entry.id);
    hits += entry.count;
    if (!reusable || !cache_ || !cache_->Find(entry.table, entry.id)) new_hits += entry.count;
  }
  if (reusable && new_hits <= hits * kWorthwhileGain) return;

  if (!reusable) {
    replaced_.push_back(std::exchange(cache_, nullptr));
    check_at_ = Now() + kCheckInterval;
  }
  std::shared_ptr<const HotCache> filled = hits > 0 ? Fill(manifest, ids) : nullptr;
  replaced_.push_back(std::exchange(cache_, std::move(filled)));
  warm_ = manifest.id();
  host_.OnWarm(warm_, cache_);
}

std::shared_ptr<const HotCache> CacheKeeper::Fill(const Manifest& manifest, const IdsByTable& ids) {
  Result<std::unique_ptr<HotCache>> reserved = HotCache::Reserve(manifest, ids);
  if (!reserved.ok()) {
    LogWarning("serving without a hot cache: ", reserved.status());
    return nullptr;
  }
  HotCache& cache = **reserved;
  const HotCache* old = cache_ && cache_->version() == manifest.identity ? cache_.get() : nullptr;
  const Time give_up = Now() + kFillTimeAtLeast + (kFillTimePerId * CapacityFor(manifest));

  OwnedRequest chunk;
  size_t chunk_bytes = 0;
  const auto fetch_chunk = [&] {
    if (!chunk.ids.empty() && !stopping_ && Now() < give_up) Fetch(manifest, chunk, cache);
    chunk = {};
    chunk_bytes = 0;
  };
  for (uint32_t table = 0; table < ids.size(); ++table) {
    const TableEntry& entry = manifest.tables[table];
    for (const uint64_t id : ids[table]) {
      if (const auto kept = old != nullptr ? old->Find(table, id) : std::nullopt) {
        cache.Put(table, id, *kept);
        continue;
      }
      if (chunk.tables.empty() || chunk.tables.back() != entry.name) {
        chunk.tables.push_back(entry.name);
        chunk.lengths.push_back(0);
      }
      ++chunk.lengths.back();
      chunk.ids.push_back(id);
      chunk_bytes += entry.shape.row_bytes();
      if (chunk_bytes >= kChunkBytes || chunk.ids.size() >= kChunkIds) fetch_chunk();
    }
  }
  fetch_chunk();
  return *std::move(reserved);
}

// Whatever cannot be fetched is left out of the cache.
void CacheKeeper::Fetch(const Manifest& manifest, const OwnedRequest& chunk, HotCache& cache) {
  std::vector<std::byte> rows(kChunkBytes + kMaxRowBytes);
  std::vector<RowStatus> statuses(chunk.ids.size());
  const auto copied = std::make_shared<std::promise<bool>>();
  const Request request{.tables = chunk.tables,
                        .lengths = chunk.lengths,
                        .ids = chunk.ids,
                        .deadline = kChunkDeadline,
                        .allow_partial = true};
  PendingLookup lookup(request, Now(), [&, copied](const AnswerPtr& answer) {
    fetched_bytes_.Add(answer->row_bytes());
    copied->set_value(answer->CopyTo(rows, statuses).ok());
  });
  lookup.exact = manifest.id();
  lookup.fills_cache = true;
  host_.Submit(std::move(lookup));
  if (!copied->get_future().get()) return;

  const std::byte* row = rows.data();
  size_t next = 0;
  for (size_t feature = 0; feature < chunk.tables.size(); ++feature) {
    const uint32_t table = manifest.FindTable(chunk.tables[feature]).value_or(0);
    const size_t row_bytes = manifest.tables[table].shape.row_bytes();
    for (const size_t end = next + chunk.lengths[feature]; next < end; ++next, row += row_bytes) {
      if (statuses[next] != RowStatus::kUnavailable)
        cache.Put(table, chunk.ids[next], {statuses[next], {row, row_bytes}});
    }
  }
}

}  // namespace sheaf
