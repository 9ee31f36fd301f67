#include "cache/hot_cache.h"

#include <algorithm>

namespace sheaf {
namespace {

// Every 64-bit value is a possible key, so an empty slot holds one that hashes to some other slot.
void MarkAllEmpty(const HotCache::Table& table) {
  std::fill_n(table.keys, table.hash.slots, 0);
  const uint32_t slot_of_zero = table.hash.Slot(0);
  uint64_t other = 1;
  while (table.hash.Slot(Mix(other)) == slot_of_zero) ++other;
  table.keys[slot_of_zero] = Mix(other);
}

}  // namespace

Result<std::unique_ptr<HotCache>> HotCache::Reserve(const Manifest& manifest,
                                                    const std::vector<std::vector<uint64_t>>& ids) {
  auto cache = std::make_unique<HotCache>();
  cache->version_ = manifest.identity;
  std::vector<PerfectHash> hashes;
  size_t size = 0;
  for (size_t i = 0; i < manifest.tables.size(); ++i) {
    SHEAF_CHECK(ids[i].size() <= kMaxIdsPerTable);
    const Table& table = cache->tables_.emplace_back(
        Table{.salt = TableSalt(manifest.tables[i].name), .row_bytes = manifest.tables[i].shape.row_bytes()});
    std::vector<uint64_t> keys = ids[i];
    for (uint64_t& key : keys) key = KeyOf(key, table.salt);
    const PerfectHash& hash = hashes.emplace_back(keys);
    if (keys.empty()) continue;
    size += (hash.slots() * (table.row_bytes + sizeof(uint64_t) + 1)) + hash.pilots().size() +
            (4 * kCacheLineBytes);
  }
  SHEAF_ASSIGN(cache->memory_,
               HugeMemory::Allocate(size > kHugePageBytes / 4 ? RoundUp(size, kHugePageBytes) : size));

  std::byte* next = cache->memory_.data();
  const auto take = [&](size_t bytes) { return std::exchange(next, next + RoundUp(bytes, kCacheLineBytes)); };
  for (size_t i = 0; i < hashes.size(); ++i) {
    if (ids[i].empty()) continue;
    Table& table = cache->tables_[i];
    auto* pilots = reinterpret_cast<uint8_t*>(take(hashes[i].pilots().size()));
    std::ranges::copy(hashes[i].pilots(), pilots);
    table.hash = hashes[i].function();
    table.hash.pilots = pilots;
    table.keys = reinterpret_cast<uint64_t*>(take(table.hash.slots * sizeof(uint64_t)));
    table.statuses = reinterpret_cast<RowStatus*>(take(table.hash.slots));
    table.rows = take(table.hash.slots * table.row_bytes);
    MarkAllEmpty(table);
  }
  return cache;
}

void HotCache::Put(uint32_t table_index, uint64_t id, Entry entry) {
  const Table& table = tables_[table_index];
  SHEAF_CHECK(entry.status != RowStatus::kUnavailable && entry.row.size() == table.row_bytes);
  const uint64_t key = KeyOf(id, table.salt);
  const uint32_t slot = table.hash.Slot(key);
  table.keys[slot] = key;
  table.statuses[slot] = entry.status;
  std::ranges::copy(entry.row, table.rows + (slot * table.row_bytes));
}

std::optional<HotCache::Entry> HotCache::Find(uint32_t table_index, uint64_t id) const {
  const Table& table = tables_[table_index];
  if (table.keys == nullptr) return std::nullopt;
  const uint64_t key = KeyOf(id, table.salt);
  const uint32_t slot = table.hash.Slot(key);
  if (table.keys[slot] != key) return std::nullopt;
  return Entry{.status = table.statuses[slot],
               .row = {table.rows + (slot * table.row_bytes), table.row_bytes}};
}

}  // namespace sheaf
