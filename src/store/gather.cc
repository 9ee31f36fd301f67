// Each read of a lookup misses the caches and depends on the one before: the table's view, a pilot, a slot.
// So IDs pass through a pipeline, whatever their sections, in which each stage prefetches what the next will
// read. journal/index-layout.md and journal/gather-limits.md have the measurements behind the constants.
#include "store/gather.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "store/prefetch.h"

namespace sheaf {
namespace {

constexpr size_t kWindowIds = 1024;
constexpr size_t kPilotsAhead = 64;  // IDs between Hash and Locate.
constexpr size_t kSlotsAhead = 64;   // IDs between Locate and Deliver.
constexpr size_t kCopiesAhead = 8;   // IDs between Approach and Deliver.
constexpr size_t kWideRowBytes = 128;

// As a template argument: the tables' rows differ in size, or have an uncommon one.
constexpr size_t kAnyRowBytes = 0;

// Says which table each ID of a call belongs to, a window at a time.
class TableNumbers {
 public:
  explicit TableNumbers(std::span<const CallSection> sections) : next_(sections.data()) {}

  // The sections must have `count` more IDs.
  const uint16_t* Next(size_t count) {
    for (size_t filled = 0; filled < count;) {
      if (left_.count == 0) left_ = *next_++;
      const size_t run = std::min<size_t>(left_.count, count - filled);
      const auto table = static_cast<uint16_t>(left_.table);
      // Whole strides, overshooting: most sections of a small call then take no branch that is hard to
      // predict.
      for (size_t i = 0; i < run; i += kStride) std::fill_n(&numbers_[filled + i], kStride, table);
      left_.count -= run;
      filled += run;
    }
    return numbers_.data();
  }

 private:
  static constexpr size_t kStride = 8;
  static_assert(kMaxTables <= std::numeric_limits<uint16_t>::max());

  const CallSection* next_;
  CallSection left_;
  std::array<uint16_t, kWindowIds + kStride> numbers_;
};

[[gnu::always_inline]] inline void CopyRow(std::byte* to, const std::byte* row, size_t bytes) {
  // A copy of a known size is a few instructions. Any other is a call.
  switch (bytes) {
    case 16:
      std::memcpy(to, row, 16);
      break;
    case 32:
      std::memcpy(to, row, 32);
      break;
    case 64:
      std::memcpy(to, row, 64);
      break;
    case 128:
      std::memcpy(to, row, 128);
      break;
    case 256:
      std::memcpy(to, row, 256);
      break;
    default:
      std::memcpy(to, row, bytes);
  }
}

// The stages of one ID, in order.
template <size_t kRowBytes, bool kOverlays>
struct Stages {
  static size_t RowBytes(const TableView& table) {
    return kRowBytes == kAnyRowBytes ? table.row_bytes : kRowBytes;
  }
  static bool HasOverlay(const TableView& table) { return kOverlays && table.changed.words != nullptr; }

  [[gnu::always_inline]] static uint64_t Hash(const TableView& table, uint64_t id) {
    const uint64_t key = KeyOf(id);
    Prefetch(table.flat.hash.pilots + table.flat.hash.Bucket(key));
    if (HasOverlay(table)) {
      Prefetch(table.changed.words + table.changed.WordIndex(key));
      Prefetch(table.upserts.hash.pilots + table.upserts.hash.Bucket(key));
    }
    return key;
  }

  // The slot that most likely has the row. Deliver may need the other, so that is fetched too. So is the
  // row's place in the reply, which is as cold as the slot, and `out` moves on.
  [[gnu::always_inline]] static const std::byte* Locate(const TableView& table, uint64_t key,
                                                        const std::byte*& out) {
    const std::byte* slot = table.flat.SlotOf(key, RowBytes(table));
    PrefetchSlot(slot, RowBytes(table));
    PrefetchRow(std::exchange(out, out + RowBytes(table)), RowBytes(table));
    if (HasOverlay(table) && table.changed.MayHave(key)) [[unlikely]] {
      slot = table.upserts.SlotOf(key, RowBytes(table));
      PrefetchSlot(slot, RowBytes(table));
      Prefetch(table.deletes.hash.pilots + table.deletes.hash.Bucket(key));
    }
    return slot;
  }

  // Copying a row waits even on the second-level cache, for the slot and, if it is wide, for its place.
  [[gnu::always_inline]] static void Approach(const TableView& table, const std::byte* slot,
                                              const std::byte* out) {
    if (kRowBytes == kAnyRowBytes && RowBytes(table) < kWideRowBytes) return;
    PrefetchSlot<Cache::kFirst>(slot, RowBytes(table));
    if (kRowBytes >= kWideRowBytes) PrefetchRow<Cache::kFirst>(out + kCopiesAhead * kRowBytes, kRowBytes);
  }

  // Writes the row at `out`, and moves that on.
  [[gnu::always_inline]] static RowStatus Deliver(const TableView& table, uint64_t id, const std::byte* slot,
                                                  std::byte*& out) {
    const std::byte* row = RowIn(slot, id);
    if (row == nullptr && HasOverlay(table)) row = table.Find(id);
    std::byte* const to = std::exchange(out, out + RowBytes(table));
    if (row == nullptr) [[unlikely]] {
      std::memset(to, 0, RowBytes(table));
      return RowStatus::kMissing;
    }
    CopyRow(to, row, RowBytes(table));
    return RowStatus::kFound;
  }
};

template <size_t kRowBytes, bool kOverlays>
void Gather(const TableView* tables, std::span<const CallSection> sections, std::span<const uint64_t> all_ids,
            std::byte* rows, RowStatus* statuses) {
  using Stage = Stages<kRowBytes, kOverlays>;
  for (const CallSection& section : sections) {
    Prefetch(&tables[section.table]);
    if (kOverlays) Prefetch(&tables[section.table].upserts);
  }
  TableNumbers table_numbers(sections);
  const std::byte* located_rows = rows;
  std::array<uint64_t, kWindowIds> keys;
  std::array<const std::byte*, kWindowIds> slots;
  for (size_t start = 0; start < all_ids.size(); start += kWindowIds) {
    const size_t count = std::min(kWindowIds, all_ids.size() - start);
    const uint64_t* ids = all_ids.data() + start;
    const uint16_t* numbers = table_numbers.Next(count);
    const auto hash = [&](size_t i) __attribute__((always_inline)) {
      keys[i] = Stage::Hash(tables[numbers[i]], ids[i]);
    };
    const auto locate = [&](size_t i) __attribute__((always_inline)) {
      slots[i] = Stage::Locate(tables[numbers[i]], keys[i], located_rows);
    };
    const auto approach = [&](size_t i) __attribute__((always_inline)) {
      Stage::Approach(tables[numbers[i]], slots[i], rows);
    };
    const auto deliver = [&](size_t i) __attribute__((always_inline)) {
      statuses[start + i] = Stage::Deliver(tables[numbers[i]], ids[i], slots[i], rows);
    };
    for (size_t i = 0; i < std::min(count, kPilotsAhead); ++i) hash(i);
    for (size_t i = 0; i < std::min(count, kSlotsAhead); ++i) {
      if (i + kPilotsAhead < count) hash(i + kPilotsAhead);
      locate(i);
    }
    size_t i = 0;
    for (; i + kSlotsAhead + kPilotsAhead < count; ++i) {  // The pipeline is full.
      hash(i + kSlotsAhead + kPilotsAhead);
      locate(i + kSlotsAhead);
      approach(i + kCopiesAhead);
      deliver(i);
    }
    for (; i < count; ++i) {
      if (i + kSlotsAhead < count) locate(i + kSlotsAhead);
      if (i + kCopiesAhead < count) approach(i + kCopiesAhead);
      deliver(i);
    }
  }
}

template <bool kOverlays>
GatherFunction ForRowBytes(size_t row_bytes) {
  switch (row_bytes) {
    case 32:
      return Gather<32, kOverlays>;
    case 64:
      return Gather<64, kOverlays>;
    case 128:
      return Gather<128, kOverlays>;
    case 256:
      return Gather<256, kOverlays>;
    default:
      return Gather<kAnyRowBytes, kOverlays>;
  }
}

}  // namespace

GatherFunction ChooseGather(std::span<const TableView> tables) {
  size_t row_bytes = tables.empty() ? kAnyRowBytes : tables.front().row_bytes;
  bool overlays = false;
  for (const TableView& table : tables) {
    if (table.row_bytes != row_bytes) row_bytes = kAnyRowBytes;
    overlays |= table.changed.words != nullptr;
  }
  return overlays ? ForRowBytes<true>(row_bytes) : ForRowBytes<false>(row_bytes);
}

}  // namespace sheaf
