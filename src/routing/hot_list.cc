#include "routing/hot_list.h"

#include <algorithm>
#include <limits>

namespace sheaf {
namespace {

constexpr size_t kBucketsPerId = 2;
constexpr size_t kLeastBuckets = 256;
constexpr size_t kSamplesPerBucketBetweenHalvings = 100;
constexpr size_t kPrefetchDistance = 8;

}  // namespace

HotList::HotList(size_t capacity)
    : capacity_(capacity), buckets_(std::max(capacity * kBucketsPerId, kLeastBuckets)) {}

void HotList::Observe(const std::string& table_name, std::span<const uint64_t> ids) {
  const uint32_t table = tables_.try_emplace(table_name, tables_.size()).first->second;
  const uint64_t salt = Mix(table);
  const auto bucket_of = [&](uint64_t id) -> Bucket& {
    return buckets_[Reduce(KeyOf(id, salt), buckets_.size())];
  };
  for (size_t i = 0; i < ids.size(); ++i) {
    if (i + kPrefetchDistance < ids.size()) __builtin_prefetch(&bucket_of(ids[i + kPrefetchDistance]));
    Bucket& bucket = bucket_of(ids[i]);
    auto* own = std::ranges::find_if(
        bucket, [&](const Entry& entry) { return entry.id == ids[i] && entry.table == table; });
    if (own != bucket.end()) {
      ++own->count;
    } else if (auto* weakest = std::ranges::min_element(bucket, {}, &Entry::count); weakest->count > 1) {
      --weakest->count;
    } else {
      // The newcomer goes last, so that the others that were seen once are replaced before it.
      std::rotate(weakest, weakest + 1, bucket.end());
      bucket.back() = {.id = ids[i], .count = 1, .table = table};
    }
  }

  observed_since_halving_ += ids.size();
  if (observed_since_halving_ < buckets_.size() * kSamplesPerBucketBetweenHalvings) return;
  observed_since_halving_ = 0;
  for (Bucket& bucket : buckets_) {
    for (Entry& entry : bucket) entry.count /= 2;
  }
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
