#include "store/flat_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <utility>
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

size_t BlockBytes(const PerfectHash::Function& hash, uint32_t row_bytes) {
  return hash.slots * (sizeof(uint64_t) + row_bytes) + hash.buckets;
}

}  // namespace

Result<FlatTable> FlatTable::Create(PageHeap& heap, PageHeap::Use use, std::span<const uint64_t> ids,
                                    uint32_t row_bytes, const FlatTable* like) {
  if (ids.size() > kMaxRowsPerTable) {
    return Error(Code::kTooLarge, "a node holds at most ", kMaxRowsPerTable, " rows of one table");
  }
  FlatTable table(ids.size(), row_bytes);

  // Every ID is legal, so an empty table is laid out for two, and each is stored only where the other
  // belongs.
  static constexpr std::array<uint64_t, 2> kPlaceholders = {0, 1};
  if (ids.empty()) ids = kPlaceholders;

  std::vector<uint64_t> keys(ids.size());
  std::ranges::transform(ids, keys.begin(), KeyOf);
  std::optional<PerfectHash> built;
  const std::optional<PerfectHash::Function> hash = table.ChooseHash(keys, like, heap.index_seed(), built);
  if (!hash) return Error(Code::kConflict, "an ID is repeated");
  SHEAF_ASSIGN(PageHeap::Block block, heap.Allocate(BlockBytes(*hash, row_bytes), use));
  table.Occupy(std::move(block), *hash);
  table.Describe(keys, ids[0]);
  for (size_t slot = 0; slot < table.slots(); ++slot) Store(table.MutableSlot(slot), table.filler_id_);
  if (table.rows_ == 0) Store(table.MutableSlot(table.filler_slot_), ids[1]);
  return table;
}

std::optional<FlatTable> FlatTable::Arrange(PageHeap::Block block, size_t rows, uint32_t row_bytes,
                                            const FlatTable* like) {
  FlatTable table(rows, row_bytes);
  std::vector<uint64_t> keys(rows);
  for (size_t i = 0; i < rows; ++i) keys[i] = KeyOf(Load<uint64_t>(block.data() + i * table.stride()));
  std::optional<PerfectHash> built;
  const std::optional<PerfectHash::Function> hash = table.ChooseHash(keys, like, block.index_seed(), built);
  if (!hash || BlockBytes(*hash, row_bytes) > block.size()) return std::nullopt;
  table.Occupy(std::move(block), *hash);
  table.Describe(keys, Load<uint64_t>(table.view_.slots));
  table.MoveIntoPlace(keys);
  return table;
}

size_t FlatTable::BytesFor(size_t rows, uint32_t row_bytes) {
  return BlockBytes(PerfectHash::UsualShape(rows), row_bytes);
}

std::optional<PerfectHash::Function> FlatTable::ChooseHash(std::span<const uint64_t> keys,
                                                           const FlatTable* like, uint64_t seed,
                                                           std::optional<PerfectHash>& built) const {
  if (like != nullptr && like->rows_ == rows_ && Separates(like->view_.hash, keys)) return like->view_.hash;
  built = PerfectHash::IfDistinct(keys, seed);
  return built ? std::optional(built->function()) : std::nullopt;
}

void FlatTable::Occupy(PageHeap::Block block, const PerfectHash::Function& hash) {
  block_ = std::move(block);
  auto* pilots = reinterpret_cast<uint8_t*>(MutableSlot(hash.slots));
  std::copy_n(hash.pilots, hash.buckets, pilots);
  view_ = {hash, block_.data()};
  view_.hash.pilots = pilots;
}

void FlatTable::Describe(std::span<const uint64_t> keys, uint64_t first_id) {
  const PerfectHash::Function& hash = view_.hash;
  layout_ = Checksum(std::as_bytes(std::span(hash.pilots, hash.buckets)), hash.multiplier + hash.slots);
  for (const uint64_t key : keys) layout_ += key;
  filler_id_ = first_id;
  filler_slot_ = hash.Slot(keys[0]);
}

// Each slot takes its content from another, which is then free to take its own. Such a walk begins at a slot
// beyond the rows and ends at one that stays empty, or else goes round in a circle. All walks are listed
// before anything moves, so that the slots can be prefetched.
void FlatTable::MoveIntoPlace(std::span<const uint64_t> keys) {
  constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();
  std::vector<uint32_t> sources(slots(), kNone);
  for (uint32_t i = 0; i < rows_; ++i) sources[view_.hash.Slot(keys[i])] = i;

  std::vector<uint32_t> steps;
  steps.reserve(slots());
  std::vector<size_t> walk_ends;
  for (auto start = static_cast<uint32_t>(slots()); start-- > 0;) {
    if (start < rows_ && sources[start] == kNone) continue;  // An earlier walk has passed here.
    uint32_t slot = start;
    do {
      steps.push_back(slot);
      slot = std::exchange(sources[slot], kNone);
    } while (slot != kNone && slot != start);
    walk_ends.push_back(steps.size());
  }

  std::vector<std::byte> spare(stride());
  for (size_t step = 0; const size_t end : walk_ends) {
    const bool is_circle = steps[step] < rows_;
    if (is_circle) std::memcpy(spare.data(), MutableSlot(steps[step]), stride());
    for (; step + 1 < end; ++step) {
      if (step + kLookAhead < steps.size()) PrefetchSlot(MutableSlot(steps[step + kLookAhead]), row_bytes_);
      std::memcpy(MutableSlot(steps[step]), MutableSlot(steps[step + 1]), stride());
    }
    std::byte* last = MutableSlot(steps[step++]);
    if (is_circle) {
      std::memcpy(last, spare.data(), stride());
    } else {
      Store(last, filler_id_);
    }
  }
}

Result<FlatTable> FlatTable::Clone(PageHeap& heap) const {
  FlatTable table(rows_, row_bytes_);
  table.layout_ = layout_;
  table.filler_id_ = filler_id_;
  table.filler_slot_ = filler_slot_;
  SHEAF_ASSIGN(PageHeap::Block block, heap.Allocate(BlockBytes(view_.hash, row_bytes_)));
  table.Occupy(std::move(block), view_.hash);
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
