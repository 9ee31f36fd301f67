// The addresses and sizes that a lookup needs, as plain values. The owners are FlatTable and Snapshot.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/perfect_hash.h"

namespace sheaf {

// What an ID is hashed as inside a node. The salt keeps it unrelated to the hash that chose the node.
constexpr uint64_t KeyOf(uint64_t id) { return Mix(id ^ 0x5bd1e9955bd1e995); }

// An array of slots, each an ID and then its row. A slot without a row holds an ID that hashes elsewhere, so
// one comparison of whole IDs decides every lookup.
struct FlatView {
  PerfectHash::Function hash;
  const std::byte* slots = nullptr;

  const std::byte* SlotOf(uint64_t key, size_t row_bytes) const {
    return slots + hash.Slot(key) * (sizeof(uint64_t) + row_bytes);
  }
};

// The row in `slot` if it is that of `id`, or null.
inline const std::byte* RowIn(const std::byte* slot, uint64_t id) {
  return Load<uint64_t>(slot) == id ? slot + sizeof(uint64_t) : nullptr;
}

// A Bloom filter that keeps each key's three bits in one word.
struct FilterView {
  const uint64_t* words = nullptr;
  uint32_t word_count = 0;

  static constexpr uint64_t Bits(uint64_t key) {
    return uint64_t{1} << (key & 63) | uint64_t{1} << (key >> 6 & 63) | uint64_t{1} << (key >> 12 & 63);
  }
  uint32_t WordIndex(uint64_t key) const { return Reduce(static_cast<uint32_t>(key >> 32), word_count); }
  bool MayHave(uint64_t key) const { return (Bits(key) & ~words[WordIndex(key)]) == 0; }
};

// One table of one version: a flat array, and perhaps an overlay of the IDs that differ from it. The first
// cache line serves every lookup that the overlay does not concern.
struct alignas(kCacheLineBytes) TableView {
  FlatView flat;
  FilterView changed;  // The overlay's IDs. Without an overlay, `words` is null.
  uint32_t row_bytes = 0;
  alignas(kCacheLineBytes) FlatView upserts;
  FlatView deletes;  // Its rows are empty.

  // The row, or null.
  const std::byte* Find(uint64_t id) const {
    const uint64_t key = KeyOf(id);
    if (changed.words != nullptr && changed.MayHave(key)) {
      if (const std::byte* row = RowIn(upserts.SlotOf(key, row_bytes), id)) return row;
      if (RowIn(deletes.SlotOf(key, 0), id) != nullptr) return nullptr;
    }
    return RowIn(flat.SlotOf(key, row_bytes), id);
  }
};
static_assert(sizeof(TableView) == 2 * kCacheLineBytes);

}  // namespace sheaf
