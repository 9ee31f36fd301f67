// The hottest rows of one version, missing IDs included. It never changes once filled, so any number of
// threads read it without locks, and nothing in it is ever invalidated.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/huge_memory.h"
#include "base/perfect_hash.h"
#include "model/manifest.h"

namespace sheaf {

class HotCache {
 public:
  static constexpr size_t kMaxIdsPerTable = 1'000'000;

  // An ID is cached if keys[hash.Slot(key)] is its key; its row and status are then at that slot.
  struct Table {
    PerfectHash::Function hash;
    uint64_t* keys = nullptr;  // null if nothing of the table is cached
    std::byte* rows = nullptr;
    RowStatus* statuses = nullptr;
    uint64_t salt = 0;
    size_t row_bytes = 0;
  };

  struct Entry {
    RowStatus status;
    ByteSpan row;
  };

  // Makes room for `ids`: distinct ones, for each of the manifest's tables. None is cached until it is Put().
  static Result<std::unique_ptr<HotCache>> Reserve(const Manifest& manifest,
                                                   const std::vector<std::vector<uint64_t>>& ids);
  // Before the cache is shared. The ID must have been reserved, and be found or missing.
  void Put(uint32_t table, uint64_t id, Entry entry);

  const Uid& version() const { return version_; }
  const Table& table(uint32_t table) const { return tables_[table]; }
  std::optional<Entry> Find(uint32_t table, uint64_t id) const;

 private:
  Uid version_;
  std::vector<Table> tables_;
  HugeMemory memory_;
};

}  // namespace sheaf
