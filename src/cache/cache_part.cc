#include "cache/cache_part.h"

#include <algorithm>

#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr double kWorthwhileGain = 0.01;  // of all IDs asked for

NewPart Fill(std::shared_ptr<CachedRows> rows, const TableEntry& table, std::span<const uint64_t> ids,
             const CachedRows* old, uint64_t first_key) {
  NewPart made;
  std::vector<std::pair<uint64_t, uint64_t>> by_key;
  const uint64_t salt = TableSalt(table.name);
  for (const uint64_t id : ids) {
    if (const auto kept = old != nullptr ? old->Find(id) : std::nullopt) {
      rows->Put(id, *kept);
    } else {
      by_key.emplace_back(KeyOf(id, salt) - first_key, id);
    }
  }
  std::ranges::sort(by_key);
  made.lacking.reserve(by_key.size());
  for (const auto& [key, id] : by_key) made.lacking.push_back(id);
  made.part.rows = std::move(rows);
  return made;
}

}  // namespace

std::vector<uint32_t> PartsToReplace(const Manifest& manifest, const std::vector<CachePart>& parts,
                                     const ChosenIds& chosen, bool settled, uint64_t cache_bytes, Time now) {
  std::vector<uint32_t> needed;
  std::vector<uint32_t> different;
  double gain = 0;
  uint64_t bytes = 0;
  for (uint32_t table = 0; table < parts.size(); ++table) {
    const CachedRows* rows = parts[table].rows.get();
    const size_t held = rows != nullptr ? rows->reserved_ids() : 0;
    const bool goes = now >= parts[table].expires || (settled && held > 0 && chosen[table].empty());
    bytes += (goes ? chosen[table].size() : held) * CacheBytesPerRow(manifest.tables[table]);
    if (goes) {
      needed.push_back(table);
      continue;
    }
    bool differs = held != chosen[table].size();
    for (const ChosenId& entry : chosen[table]) {
      if (rows != nullptr && rows->Find(entry.id)) continue;
      differs = true;
      gain += entry.share;
    }
    if (differs) different.push_back(table);
  }
  if (gain >= kWorthwhileGain || bytes > cache_bytes)
    needed.insert(needed.end(), different.begin(), different.end());
  return needed;
}

Result<NewPart> MakePart(const TableEntry& table, std::span<const ChosenId> chosen, const CachePart& old,
                         Time now, Duration lifetime, Random& random) {
  if (chosen.empty()) return NewPart();
  return UnlessOutOfMemory([&]() -> Result<NewPart> {
    std::vector<uint64_t> ids(chosen.size());
    std::ranges::transform(chosen, ids.begin(), &ChosenId::id);
    SHEAF_ASSIGN(std::shared_ptr<CachedRows> rows, CachedRows::Reserve(table, ids));
    const bool copies = old.rows && now < old.expires;
    NewPart made = Fill(std::move(rows), table, ids, copies ? old.rows.get() : nullptr, random.Next());
    made.outdated = old.outdated;
    for (const ChosenId& entry : chosen) made.part.hit_share += entry.share;
    // Neither a cache's tables nor a fleet's caches should all expire together.
    const auto jittered = std::chrono::duration_cast<Duration>(lifetime * (1 - (random.Fraction() / 4)));
    made.part.expires = copies ? old.expires : now + jittered;
    return made;
  });
}

}  // namespace sheaf
