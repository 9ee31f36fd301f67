// Which IDs are asked for most, and which of them a cache of a given size should hold.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/manifest.h"

namespace sheaf {

// Tables are known by name, so a list carries over from version to version. Shares are of all the IDs asked
// for.
struct HotList {
  struct Table {
    std::string name;
    float share = 0;
    SHEAF_FIELDS(name, share)
  };

  uint64_t stamp = 0;    // differs between any two lists; 0 before the first
  bool settled = false;  // it has seen enough that what it lacks is not hot
  std::vector<Table> tables;
  // One of each for each entry, the hottest first.
  std::vector<uint64_t> ids;
  std::vector<uint16_t> table_of;
  std::vector<float> shares;
  uint64_t sampled = 0;  // the IDs that it was counted from
  SHEAF_FIELDS(stamp, settled, tables, ids, table_of, shares, sampled)

  // Checks everything that the functions below rely on.
  Status Validate() const;
  // The first entries, as many as a cache of that size holds.
  HotList Head(const Manifest& manifest, uint64_t cache_bytes) const;
  // The first `most` entries, or all if there are fewer.
  HotList First(size_t most) const;
};

using HotListPtr = std::shared_ptr<const HotList>;

// What a row counts for in a cache's size.
size_t CacheBytesPerRow(const TableEntry& table);
// How many of the version's average rows a cache of that size holds; at most all of them.
size_t RowsThatFit(const Manifest& manifest, uint64_t cache_bytes);

struct ChosenId {
  uint64_t id;
  float share;
};
// For each of a manifest's tables. The IDs are distinct, and in ascending order.
using ChosenIds = std::vector<std::vector<ChosenId>>;

// A busy reader keeps its cache in the processor's. A quiet one finds each row in memory, as a node would,
// and checks it twice: so a hit costs it about what it saves the nodes (journal/a-cache-that-pays.md).
enum class CacheUse : uint8_t { kBusy, kQuiet };

// Fills `cache_bytes` from the lists, one after the other. A table is left out if its chosen IDs are so
// little of its traffic that looking for them would cost more than it saves. While the chosen IDs crowd some
// shard, a quiet reader keeps as many tables as a busy one.
ChosenIds ChooseIds(const Manifest& manifest, std::initializer_list<const HotList*> lists,
                    uint64_t cache_bytes, CacheUse use = CacheUse::kBusy);

}  // namespace sheaf
