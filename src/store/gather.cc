// Nearly every memory read of a lookup misses the caches, and each depends on the last: the table's view, its
// pilot, the slot. So each step is prefetched for many IDs, whatever their sections, before any takes the
// next.
#include "store/gather.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace sheaf {
namespace {

constexpr size_t kWindowIds = 512;
constexpr size_t kSlotsAhead = 32;

struct Probe {
  const TableView* table;
  uint64_t key;
  const std::byte* slot;
};

void Prefetch(const void* address) { __builtin_prefetch(address); }

void Locate(Probe& probe) {
  const TableView& table = *probe.table;
  const bool changed = table.changed.words != nullptr && table.changed.MayHave(probe.key);
  probe.slot = (changed ? table.upserts : table.flat).SlotOf(probe.key, table.row_bytes);
  const size_t last = sizeof(uint64_t) + table.row_bytes - 1;
  for (size_t offset = 0; offset < last; offset += kCacheLineBytes) Prefetch(probe.slot + offset);
  Prefetch(probe.slot + last);
}

void CopyRow(std::byte* to, const std::byte* from, size_t bytes) {
  if (bytes == 64) {
    std::memcpy(to, from, 64);
  } else {
    std::memcpy(to, from, bytes);
  }
}

}  // namespace

void GatherRows(const TableView* tables, std::span<const CallSection> sections, std::span<const uint64_t> ids,
                std::byte* rows, RowStatus* statuses) {
  for (const CallSection& section : sections) Prefetch(&tables[section.table]);
  std::array<Probe, kWindowIds> probes;
  auto section = sections.begin();
  const TableView* table = nullptr;
  size_t left = 0;
  for (size_t start = 0; start < ids.size(); start += kWindowIds) {
    const size_t count = std::min(kWindowIds, ids.size() - start);
    for (size_t i = 0; i < count; ++i, --left) {
      for (; left == 0; ++section) {
        table = &tables[section->table];
        left = section->count;
      }
      const uint64_t key = KeyOf(ids[start + i]);
      probes[i].table = table;
      probes[i].key = key;
      Prefetch(table->flat.hash.pilots + table->flat.hash.Bucket(key));
      if (table->changed.words != nullptr) {
        Prefetch(table->changed.words + table->changed.WordIndex(key));
        Prefetch(table->upserts.hash.pilots + table->upserts.hash.Bucket(key));
      }
    }
    for (size_t i = 0; i < std::min(count, kSlotsAhead); ++i) Locate(probes[i]);
    for (size_t i = 0; i < count; ++i) {
      if (i + kSlotsAhead < count) Locate(probes[i + kSlotsAhead]);
      const TableView& view = *probes[i].table;
      const uint64_t id = ids[start + i];
      const std::byte* row = RowIn(probes[i].slot, id);
      if (row == nullptr && view.changed.words != nullptr) row = view.Find(id);
      statuses[start + i] = row != nullptr ? RowStatus::kFound : RowStatus::kMissing;
      if (row != nullptr) {
        CopyRow(rows, row, view.row_bytes);
      } else {
        std::memset(rows, 0, view.row_bytes);
      }
      rows += view.row_bytes;
    }
  }
}

}  // namespace sheaf
