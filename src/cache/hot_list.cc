#include "cache/hot_list.h"

#include <algorithm>
#include <limits>

namespace sheaf {
namespace {

constexpr size_t kBucketsPerId = 2;
constexpr size_t kLeastBuckets = 256;
constexpr size_t kSamplesPerBucketBetweenHalvings = 100;
constexpr size_t kPrefetchDistance = 8;
constexpr size_t kRecentBuckets = 4096;
constexpr size_t kRecentSamples = 128'000;
// A surging ID is seen often enough to rule out chance, and this many times more often than its count says.
constexpr uint32_t kLeastSurgeCount = 16;
constexpr uint64_t kLeastSurgeFactor = 4;

template <class Bucket>
HotList::Entry* Own(Bucket& bucket, uint32_t table, uint64_t id) {
  return std::ranges::find_if(
      bucket, [&](const HotList::Entry& entry) { return entry.id == id && entry.table == table; });
}

}  // namespace

HotList::HotList(size_t capacity)
    : capacity_(capacity),
      buckets_(std::max(capacity * kBucketsPerId, kLeastBuckets)),
      recent_(kRecentBuckets) {}

HotList::Bucket& HotList::BucketOf(std::span<Bucket> buckets, uint32_t table, uint64_t id) {
  return buckets[Reduce(KeyOf(id, Mix(table)), buckets.size())];
}

size_t HotList::SamplesBetweenHalvings() const { return buckets_.size() * kSamplesPerBucketBetweenHalvings; }

void HotList::Observe(const std::string& table_name, std::span<const uint64_t> ids) {
  const uint32_t table = tables_.try_emplace(table_name, tables_.size()).first->second;
  Count(buckets_, table, ids);
  Count(recent_, table, ids);
  observed_recently_ += ids.size();
  if (observed_recently_ >= kRecentSamples) PromoteSurges();

  observed_since_halving_ += ids.size();
  if (observed_since_halving_ < SamplesBetweenHalvings()) return;
  observed_since_halving_ = 0;
  for (Bucket& bucket : buckets_) {
    for (Entry& entry : bucket) entry.count /= 2;
  }
}

void HotList::Count(std::span<Bucket> buckets, uint32_t table, std::span<const uint64_t> ids) {
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + kPrefetchDistance < ids.size())
      __builtin_prefetch(&BucketOf(buckets, table, ids[i + kPrefetchDistance]));
    Bucket& bucket = BucketOf(buckets, table, ids[i]);
    if (Entry* own = Own(bucket, table, ids[i]); own != bucket.end()) {
      ++own->count;
    } else if (auto* weakest = std::ranges::min_element(bucket, {}, &Entry::count); weakest->count > 1) {
      --weakest->count;
    } else {
      // The newcomer goes last, so that the others that were seen once are replaced before it.
      std::rotate(weakest, weakest + 1, bucket.end());
      bucket.back() = {.id = ids[i], .count = 1, .table = table};
    }
  }
}

void HotList::PromoteSurges() {
  for (Bucket& recent : recent_) {
    for (const Entry& seen : std::exchange(recent, {})) {
      if (seen.count < kLeastSurgeCount) continue;
      const uint64_t in_time = seen.count * SamplesBetweenHalvings() / observed_recently_;
      Bucket& bucket = BucketOf(buckets_, seen.table, seen.id);
      Entry* entry = Own(bucket, seen.table, seen.id);
      if (entry == bucket.end()) entry = std::ranges::min_element(bucket, {}, &Entry::count);
      if (in_time <= entry->count * kLeastSurgeFactor) continue;
      *entry = {.id = seen.id, .count = static_cast<uint32_t>(in_time), .table = seen.table};
      surged_ = true;
    }
  }
  observed_recently_ = 0;
}

std::vector<HotList::Entry> HotList::Hottest(const Manifest& manifest, size_t most) const {
  constexpr uint32_t kGone = std::numeric_limits<uint32_t>::max();
  std::vector<uint32_t> positions(tables_.size());
  for (const auto& [name, table] : tables_) positions[table] = manifest.FindTable(name).value_or(kGone);

  std::vector<Entry> hottest;
  for (const Bucket& bucket : buckets_) {
    for (const Entry& entry : bucket) {
      if (entry.count < 2 || positions[entry.table] == kGone) continue;
      hottest.push_back({.id = entry.id, .count = entry.count, .table = positions[entry.table]});
    }
  }
  if (hottest.size() > most) {
    std::ranges::nth_element(hottest, hottest.begin() + static_cast<ptrdiff_t>(most), std::greater(),
                             &Entry::count);
    hottest.resize(most);
  }
  return hottest;
}

}  // namespace sheaf
