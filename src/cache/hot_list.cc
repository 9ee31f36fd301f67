#include "cache/hot_list.h"

#include <algorithm>

#include "cache/cached_rows.h"

namespace sheaf {
namespace {

constexpr size_t kLeastRowBytes = 16;  // below this, most of a row's memory is its key
constexpr float kLeastHitShare = 0.03F;
constexpr float kLeastQuietHitShare = 0.25F;
constexpr double kLeastCrowding = 0.25;  // of the load that a shard would have if its IDs were spread evenly

// For each of the list's tables.
std::vector<std::optional<uint32_t>> PositionsIn(const Manifest& manifest, const HotList& list) {
  std::vector<std::optional<uint32_t>> positions;
  positions.reserve(list.tables.size());
  for (const HotList::Table& table : list.tables) positions.push_back(manifest.FindTable(table.name));
  return positions;
}

// Offers `take` the entries of the manifest's tables while they fit, and charges for those that it takes.
// Returns how many entries it has passed.
template <class Take>
size_t Spend(const Manifest& manifest, const HotList& list, uint64_t& bytes, Take take) {
  const std::vector<std::optional<uint32_t>> positions = PositionsIn(manifest, list);
  for (size_t i = 0; i < list.ids.size(); ++i) {
    const std::optional<uint32_t> table = positions[list.table_of[i]];
    if (!table) continue;
    const size_t cost = CacheBytesPerRow(manifest.tables[*table]);
    if (cost > bytes) return i;
    if (take(*table, ChosenId{list.ids[i], list.shares[i]})) bytes -= cost;
  }
  return list.ids.size();
}

bool CrowdsAShard(const Manifest& manifest, const ChosenIds& chosen, std::span<const float> traffic) {
  std::vector<double> even(manifest.plan.shards);
  std::vector<double> excess(manifest.plan.shards);
  for (size_t table = 0; table < chosen.size(); ++table) {
    const Placement placement(manifest.plan, manifest.tables[table]);
    const double copies = placement.copies();
    double hits = 0;
    for (const ChosenId& entry : chosen[table]) {
      hits += entry.share;
      excess[placement.ShardOf(entry.id, 0)] += entry.share / copies;
    }
    for (uint32_t shard = placement.FirstShard(0); shard < placement.FirstShard(1); ++shard) {
      even[shard] += traffic[table] / copies / placement.width();
      excess[shard] -= hits / copies / placement.width();
    }
  }
  return std::ranges::max(excess) > kLeastCrowding * std::ranges::max(even);
}

}  // namespace

Status HotList::Validate() const {
  const bool whole = table_of.size() == ids.size() && shares.size() == ids.size() &&
                     std::ranges::all_of(table_of, [&](uint16_t table) { return table < tables.size(); });
  return whole ? Status() : Status(Code::kCorrupt, "the hot list is malformed");
}

HotList HotList::Head(const Manifest& manifest, uint64_t cache_bytes) const {
  return First(Spend(manifest, *this, cache_bytes, [](uint32_t, ChosenId) { return true; }));
}

HotList HotList::First(size_t most) const {
  const auto count = static_cast<ptrdiff_t>(std::min(most, ids.size()));
  return {.stamp = stamp,
          .settled = settled,
          .tables = tables,
          .ids = {ids.begin(), ids.begin() + count},
          .table_of = {table_of.begin(), table_of.begin() + count},
          .shares = {shares.begin(), shares.begin() + count},
          .sampled = sampled};
}

size_t CacheBytesPerRow(const TableEntry& table) { return std::max(table.shape.row_bytes(), kLeastRowBytes); }

size_t RowsThatFit(const Manifest& manifest, uint64_t cache_bytes) {
  uint64_t rows = 0;
  uint64_t bytes = 0;
  for (const TableEntry& table : manifest.tables) {
    rows += table.rows;
    bytes += table.rows * CacheBytesPerRow(table);
  }
  return rows == 0 ? 0 : std::min(rows, cache_bytes / std::max<uint64_t>(bytes / rows, 1));
}

ChosenIds ChooseIds(const Manifest& manifest, std::initializer_list<const HotList*> lists,
                    uint64_t cache_bytes, CacheUse use) {
  ChosenIds chosen(manifest.tables.size());
  std::vector<float> traffic(chosen.size());
  for (const HotList* list : lists) {
    std::vector<size_t> sorted;
    for (const auto& ids : chosen) sorted.push_back(ids.size());
    std::vector<size_t> sizes = sorted;
    uint64_t bytes_left = cache_bytes;
    Spend(manifest, *list, bytes_left, [&](uint32_t table, ChosenId) { return ++sizes[table] > 0; });
    for (size_t table = 0; table < chosen.size(); ++table) chosen[table].reserve(sizes[table]);
    Spend(manifest, *list, cache_bytes, [&](uint32_t table, ChosenId entry) {
      std::vector<ChosenId>& ids = chosen[table];
      const bool taken =
          ids.size() < CachedRows::kMaxIds &&
          !std::ranges::binary_search(std::span(ids).first(sorted[table]), entry.id, {}, &ChosenId::id);
      if (taken) ids.push_back(entry);
      return taken;
    });
    for (std::vector<ChosenId>& ids : chosen) {
      std::ranges::sort(ids, {}, &ChosenId::id);
      ids.erase(std::ranges::unique(ids, {}, &ChosenId::id).begin(), ids.end());
    }
    for (const HotList::Table& listed : list->tables) {
      if (const auto table = manifest.FindTable(listed.name))
        traffic[*table] = std::max(traffic[*table], listed.share);
    }
  }
  const float least_share = use == CacheUse::kBusy || CrowdsAShard(manifest, chosen, traffic)
                                ? kLeastHitShare
                                : kLeastQuietHitShare;
  for (size_t table = 0; table < chosen.size(); ++table) {
    double hits = 0;
    for (const ChosenId& entry : chosen[table]) hits += entry.share;
    if (hits < traffic[table] * least_share) chosen[table] = {};
  }
  return chosen;
}

}  // namespace sheaf
