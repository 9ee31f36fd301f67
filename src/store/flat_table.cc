#include "store/flat_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/status.h"

namespace sheaf {

Result<FlatTable> FlatTable::Create(PageHeap& heap, std::span<const uint64_t> ids, uint32_t row_bytes) {
  if (ids.size() > kMaxRowsPerTable) {
    return Error(Code::kTooLarge, "a node holds at most ", kMaxRowsPerTable, " rows of one table");
  }
  FlatTable table;
  table.rows_ = ids.size();
  table.row_bytes_ = row_bytes;

  // Every ID is legal, so an empty table is laid out for two, and each is stored only where the other
  // belongs.
  static constexpr std::array<uint64_t, 2> kPlaceholders = {0, 1};
  if (ids.empty()) ids = kPlaceholders;

  std::vector<uint64_t> keys(ids.size());
  std::ranges::transform(ids, keys.begin(), KeyOf);
  const PerfectHash hash(keys);
  const size_t slot_bytes = hash.slots() * table.stride();
  SHEAF_ASSIGN(table.block_, heap.Allocate(slot_bytes + hash.pilots().size()));
  auto* pilots = reinterpret_cast<uint8_t*>(table.block_.data() + slot_bytes);
  std::ranges::copy(hash.pilots(), pilots);
  table.view_ = {hash.function(), table.block_.data()};
  table.view_.hash.pilots = pilots;

  table.layout_ = Checksum(std::as_bytes(hash.pilots()), table.view_.hash.multiplier + hash.slots());
  for (const uint64_t key : keys) table.layout_ += key;

  table.filler_id_ = ids[0];
  table.filler_slot_ = table.view_.hash.Slot(keys[0]);
  for (size_t slot = 0; slot < table.slots(); ++slot) Store(table.MutableSlot(slot), table.filler_id_);
  if (table.rows_ == 0) Store(table.MutableSlot(table.filler_slot_), ids[1]);
  return table;
}

void FlatTable::Put(uint64_t id, const std::byte* row) {
  std::byte* slot = MutableSlot(view_.hash.Slot(KeyOf(id)));
  Store(slot, id);
  std::copy_n(row, row_bytes_, slot + sizeof(uint64_t));
}

}  // namespace sheaf
