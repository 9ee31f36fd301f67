#include "store/flat_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <vector>

#include "base/status.h"

namespace sheaf {
namespace {

// Whether each key gets a slot of its own. With keys that the hash was not made for, two soon meet.
bool Separates(const PerfectHash::Function& hash, std::span<const uint64_t> keys) {
  std::vector<bool> taken(hash.slots);
  for (const uint64_t key : keys) {
    auto slot = taken[hash.Slot(key)];
    if (slot) return false;
    slot = true;
  }
  return true;
}

}  // namespace

Result<FlatTable> FlatTable::Create(PageHeap& heap, PageHeap::Use use, std::span<const uint64_t> ids,
                                    uint32_t row_bytes, const FlatTable* like) {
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
  if (like != nullptr && like->rows_ == table.rows_ && Separates(like->view_.hash, keys)) {
    SHEAF_TRY(table.Allocate(heap, use, like->view_.hash));
  } else {
    const std::optional<PerfectHash> built = PerfectHash::IfDistinct(keys);
    if (!built) return Error(Code::kConflict, "an ID is repeated");
    SHEAF_TRY(table.Allocate(heap, use, built->function()));
  }

  const PerfectHash::Function& hash = table.view_.hash;
  table.layout_ = Checksum(std::as_bytes(std::span(hash.pilots, hash.buckets)), hash.multiplier + hash.slots);
  for (const uint64_t key : keys) table.layout_ += key;

  table.filler_id_ = ids[0];
  table.filler_slot_ = hash.Slot(keys[0]);
  for (size_t slot = 0; slot < table.slots(); ++slot) Store(table.MutableSlot(slot), table.filler_id_);
  if (table.rows_ == 0) Store(table.MutableSlot(table.filler_slot_), ids[1]);
  return table;
}

Status FlatTable::Allocate(PageHeap& heap, PageHeap::Use use, const PerfectHash::Function& hash) {
  const size_t slot_bytes = hash.slots * stride();
  SHEAF_ASSIGN(block_, heap.Allocate(slot_bytes + hash.buckets, use));
  auto* pilots = reinterpret_cast<uint8_t*>(block_.data() + slot_bytes);
  std::copy_n(hash.pilots, hash.buckets, pilots);
  view_ = {hash, block_.data()};
  view_.hash.pilots = pilots;
  return {};
}

Result<FlatTable> FlatTable::Clone(PageHeap& heap) const {
  FlatTable table;
  table.rows_ = rows_;
  table.row_bytes_ = row_bytes_;
  table.layout_ = layout_;
  table.filler_id_ = filler_id_;
  table.filler_slot_ = filler_slot_;
  SHEAF_TRY(table.Allocate(heap, PageHeap::Use::kTable, view_.hash));
  std::copy_n(view_.slots, slots() * stride(), table.block_.data());
  return table;
}

void FlatTable::Put(uint64_t id, const std::byte* row) {
  std::byte* slot = MutableSlot(view_.hash.Slot(KeyOf(id)));
  Store(slot, id);
  std::copy_n(row, row_bytes_, slot + sizeof(uint64_t));
}

bool FlatTable::Differs(uint64_t id, const std::byte* row) const {
  const std::byte* held = Find(id);
  return held != nullptr && !std::equal(row, row + row_bytes_, held);
}

void FlatTable::Overwrite(uint64_t id, const std::byte* row) const {
  if (Differs(id, row)) std::copy_n(row, row_bytes_, block_.data() + (Find(id) - view_.slots));
}

std::vector<uint64_t> FlatTable::Ids() const {
  std::vector<uint64_t> ids;
  ids.reserve(rows_);
  for (size_t slot = 0; slot < slots(); ++slot) {
    if (const auto id = IdAt(slot)) ids.push_back(*id);
  }
  return ids;
}

}  // namespace sheaf
