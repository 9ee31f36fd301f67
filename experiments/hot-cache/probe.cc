// What a quiet ranker's cache adds to planning a lookup of 4,000 IDs over 40 tables, from cold processor
// caches.
#include <algorithm>
#include <cstdio>
#include <numeric>

#include "batch/batch.h"

namespace sheaf {
namespace {

constexpr size_t kTables = 40;
constexpr uint32_t kCachedPerTable = 25;
constexpr size_t kRankers = 400;

std::shared_ptr<const HotCache> MakeCache(const Manifest& manifest) {
  std::vector<uint64_t> ids(kCachedPerTable);
  std::iota(ids.begin(), ids.end(), 0);
  const std::array<std::byte, 64> row{};
  std::vector<HotCache::Parts> parts;
  for (const TableEntry& table : manifest.tables) {
    const std::shared_ptr<CachedRows> rows = *CachedRows::Reserve(table, ids);
    for (const uint64_t id : ids) rows->Put(id, {RowStatus::kFound, row});
    parts.push_back({.large = rows});
  }
  return std::make_shared<HotCache>(manifest.identity, std::move(parts));
}

void Run() {
  VersionView view{.manifest = {.number = 1, .identity = {1, 1}, .plan = {.shards = 10}}};
  std::vector<std::string> tables;
  for (size_t table = 0; table < kTables; ++table) {
    tables.push_back(std::to_string(100 + table));
    view.manifest.tables.push_back({tables.back(), {64, ElementType::kUint8}});
  }
  const auto version = std::make_shared<VersionRoutes>(view, std::vector<PeerId>());
  std::vector<std::shared_ptr<const HotCache>> caches(kRankers);
  for (auto& cache : caches) cache = MakeCache(view.manifest);
  const std::vector<uint32_t> lengths(kTables, 100);
  std::vector<uint64_t> ids(kTables * 100);
  Random random(1);

  for (const double hits : {0.0, 0.03, 0.15}) {
    std::array<std::vector<Duration>, 2> times;
    for (size_t round = 0; round < 100 * kRankers; ++round) {
      for (uint64_t& id : ids) id = random.Fraction() < hits ? random.Below(kCachedPerTable) : random.Next();
      const size_t cached = round % 2;
      const Time start = Now();
      Batch batch(version, cached == 1 ? caches[round / 2 % kRankers] : nullptr, 0);
      std::ignore =
          batch.Add(PendingLookup({.tables = tables, .lengths = lengths, .ids = ids}, start, nullptr));
      batch.Plan({});
      times[cached].push_back(Now() - start);
    }
    for (auto& each : times) std::ranges::sort(each);
    std::printf("%2.0f%% hot: median %.1f us without a cache, %.1f us with\n", 100 * hits,
                1e6 * Seconds(times[0][times[0].size() / 2]), 1e6 * Seconds(times[1][times[1].size() / 2]));
  }
}

}  // namespace
}  // namespace sheaf

int main() { sheaf::Run(); }
