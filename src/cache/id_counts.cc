#include "cache/id_counts.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "base/cpu.h"

namespace sheaf {
namespace {

constexpr size_t kPrefetchDistance = 16;
constexpr size_t kSpareBuckets = 512;

}  // namespace

// Which way matches, or is the weakest, cannot be predicted, so no loop here branches on it.
size_t IdCounts::Bucket::Find(uint32_t table, uint64_t id) const {
  uint32_t matches = 1U << kWays;
  for (size_t way = 0; way < kWays; ++way)
    matches |= uint32_t{((ids[way] ^ id) | ((tallies[way] % kOne) ^ table)) == 0} << way;
  return std::countr_zero(matches);
}

void IdCounts::Bucket::Count(uint32_t table, uint64_t id) {
  if (const size_t own = Find(table, id); own < kWays) {
    if (tallies[own] <= std::numeric_limits<uint32_t>::max() - kOne) tallies[own] += kOne;
    return;
  }
  uint32_t least = std::numeric_limits<uint32_t>::max();  // a count, above its way
  for (uint32_t way = 0; way < kWays; ++way) least = std::min(least, (tallies[way] / kOne * kOne) + way);
  const size_t weakest = least % kOne;
  if (tallies[weakest] / kOne > 1) {
    tallies[weakest] -= kOne;
    return;
  }
  // The newcomer goes last, so that the others that were seen once are replaced before it.
  const size_t moved = ~size_t{0} << weakest;
  for (size_t way = 0; way + 1 < kWays; ++way) {
    const size_t from = way + ((moved >> way) & 1);
    ids[way] = ids[from];
    tallies[way] = tallies[from];
  }
  ids.back() = id;
  tallies.back() = kOne + table;
}

IdCounts::IdCounts(size_t capacity, uint64_t seed)
    : seed_(seed), buckets_((capacity * 11 / 20) + kSpareBuckets) {}

size_t IdCounts::BucketOf(uint32_t table, uint64_t id) const {
  return Reduce(KeyOf(id, Mix(seed_ + table)), buckets_.size());
}

void IdCounts::Observe(const std::string& table_name, std::span<const uint64_t> ids) {
  if (tables_.size() == kMaxTables && !tables_.contains(table_name)) Clear();  // of dropped tables
  Table& table = tables_.try_emplace(table_name, Table{static_cast<uint32_t>(tables_.size())}).first->second;
  table.total += ids.size();
  total_ += ids.size();
  const uint32_t number = table.number;
  std::array<Bucket*, kPrefetchDistance> coming{};
  for (size_t i = 0; i < ids.size() + kPrefetchDistance; ++i) {
    Bucket*& bucket = coming[i % kPrefetchDistance];
    if (i >= kPrefetchDistance) bucket->Count(number, ids[i - kPrefetchDistance]);
    if (i < ids.size()) Prefetch(bucket = &buckets_[BucketOf(number, ids[i])]);
  }
}

void IdCounts::Resume(const HotList& list) {
  const auto count = [&](float share) {
    return static_cast<uint64_t>(std::llround(double{share} * static_cast<double>(list.sampled)));
  };
  total_ = list.sampled;
  std::vector<uint32_t> numbers;
  numbers.reserve(list.tables.size());
  for (const HotList::Table& table : list.tables) {
    const Table counted{static_cast<uint32_t>(tables_.size()), count(table.share)};
    numbers.push_back(tables_.try_emplace(table.name, counted).first->second.number);
  }
  for (size_t i = 0; i < list.ids.size(); ++i) {
    const uint32_t table = numbers[list.table_of[i]];
    Bucket& bucket = buckets_[BucketOf(table, list.ids[i])];
    const auto way = static_cast<size_t>(std::ranges::find(bucket.tallies, 0U) - bucket.tallies.begin());
    if (way == kWays) continue;
    const uint64_t seen =
        std::min<uint64_t>(count(list.shares[i]) + 1, std::numeric_limits<uint32_t>::max() / kOne);
    bucket.ids[way] = list.ids[i];
    bucket.tallies[way] = (static_cast<uint32_t>(seen) * kOne) + table;
  }
}

void IdCounts::Halve() {
  for (Bucket& bucket : buckets_) {
    for (uint32_t& tally : bucket.tallies) tally = (tally / kOne / 2 * kOne) + (tally % kOne);
  }
  for (auto& [name, table] : tables_) table.total /= 2;
  total_ /= 2;
}

void IdCounts::Clear() {
  std::ranges::fill(buckets_, Bucket());
  tables_.clear();
  total_ = 0;
}

uint32_t IdCounts::CountOf(const std::string& table_name, uint64_t id) const {
  const auto table = tables_.find(table_name);
  if (table == tables_.end()) return 0;
  const Bucket& bucket = buckets_[BucketOf(table->second.number, id)];
  const size_t way = bucket.Find(table->second.number, id);
  return way < kWays ? bucket.tallies[way] / kOne : 0;
}

HotList IdCounts::Rank(uint32_t least_count, size_t most) const {
  // A counting sort, since a list may have millions of entries and few different counts.
  constexpr uint32_t kCommonCounts = 1024;
  std::array<size_t, kCommonCounts> common{};
  std::map<uint32_t, size_t, std::greater<>> rare;
  const auto place_of = [&](uint32_t count) -> size_t& {
    return count < kCommonCounts ? common[count] : rare[count];
  };
  for (const Bucket& bucket : buckets_) {
    for (const uint32_t tally : bucket.tallies) ++place_of(tally / kOne);
  }
  size_t size = 0;
  for (auto& [count, place] : rare) {
    const size_t first = size;
    size += std::exchange(place, first);
  }
  for (uint32_t count = kCommonCounts; count-- > least_count;) {
    const size_t first = size;
    size += std::exchange(common[count], first);
  }
  size = std::min(size, most);

  const auto share = [&](uint64_t count) { return static_cast<float>(count) / static_cast<float>(total_); };
  HotList list{.sampled = total_};
  list.tables.resize(tables_.size());
  for (const auto& [name, table] : tables_) list.tables[table.number] = {name, share(table.total)};
  list.ids.resize(size);
  list.table_of.resize(size);
  list.shares.resize(size);
  for (const Bucket& bucket : buckets_) {
    for (size_t way = 0; way < kWays; ++way) {
      const uint32_t count = bucket.tallies[way] / kOne;
      const size_t place = count < least_count ? size : place_of(count)++;
      if (place >= size) continue;
      list.ids[place] = bucket.ids[way];
      list.table_of[place] = bucket.tallies[way] % kOne;
      list.shares[place] = share(count - 1);  // being seen once says nothing
    }
  }
  return list;
}

}  // namespace sheaf
