// What a lookup reads of one table in one version. The owner is Snapshot.
//
//   ID -> key -> directory (the version's own) -> page (shared by versions) -> bucket -> slot (ID and row)
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "base/bytes.h"
#include "base/hash.h"
#include "store/prefetch.h"

namespace sheaf {

// The key's top bits choose the page, bits 16 to 23 the bucket, and the low 16 are the tag. With h in [0, 1)
// it is h + h(1 - h)/4: pages then fill at different rates, so a growing table splits a few in each delta.
constexpr uint64_t IndexKey(uint64_t id, uint64_t seed) {
  const uint64_t hash = Mix(id ^ seed);
  return hash + ((hash >> 32) * (~hash >> 32) >> 2);
}

constexpr uint16_t TagOf(uint64_t key) { return static_cast<uint16_t>(key | 1); }

// One cache line: eight tags, and the 48-bit addresses of their slots. A row that finds its bucket full goes
// to the next one in the page, so a search ends at the first bucket that has an unused entry.
struct alignas(kCacheLineBytes) Bucket {
  static constexpr uint32_t kEntries = 8;
  static constexpr size_t kAddressBytes = 6;
  static constexpr uint16_t kUnused = 0;  // The tags of rows are odd.
  static constexpr uint16_t kErased = 2;

  // Bit 2e is set if entry e has the tag.
  uint32_t PortableMatches(uint16_t tag) const {
    constexpr uint64_t kOnes = 0x0001'0001'0001'0001;
    constexpr uint64_t kLowBits = kOnes * 0x7fff;
    constexpr uint64_t kBringTogether = 0x400'1000'4001;  // Bits 0, 16, 32 and 48 go to 42, 44, 46 and 48.
    const auto match_four = [&](uint64_t four) {
      const uint64_t difference = four ^ (tag * kOnes);
      const uint64_t equal = ~(((difference & kLowBits) + kLowBits) | difference) >> 15 & kOnes;
      return static_cast<uint32_t>(equal * kBringTogether >> 42 & 0x55);
    };
    const auto halves = std::bit_cast<std::array<uint64_t, 2>>(tags);
    return match_four(halves[0]) | match_four(halves[1]) << 8;
  }

  uint32_t Matches(uint16_t tag) const {
#ifdef __SSE2__
    const __m128i wanted = _mm_set1_epi16(static_cast<int16_t>(tag));
    return _mm_movemask_epi8(_mm_cmpeq_epi16(std::bit_cast<__m128i>(tags), wanted)) & 0x5555;
#else
    return PortableMatches(tag);
#endif
  }

  static uint32_t First(uint32_t matches) { return std::countr_zero(matches) / 2; }

  bool full() const { return Matches(kUnused) == 0; }
  bool HasRow(uint32_t entry) const { return (tags[entry] & 1) != 0; }

  std::byte* Slot(uint32_t entry) const {
    const auto* end = reinterpret_cast<const std::byte*>(this) + sizeof tags + (entry + 1) * kAddressBytes;
    return std::bit_cast<std::byte*>(Load<uint64_t>(end - sizeof(uint64_t)) >> 16);
  }

  // The slot of the first of `matches`, or null, without a branch.
  const std::byte* FirstSlot(uint32_t matches) const {
    const auto address = std::bit_cast<uintptr_t>(Slot(First(matches | 1 << (2 * kEntries - 2))));
    return std::bit_cast<const std::byte*>(address & -static_cast<uintptr_t>(matches != 0));
  }

  void Set(uint32_t entry, uint16_t tag, const std::byte* slot) {
    const auto address = std::bit_cast<uintptr_t>(slot);
    tags[entry] = tag;
    std::memcpy(addresses[entry].data(), &address, kAddressBytes);
  }

  std::array<uint16_t, kEntries> tags;
  std::array<std::array<std::byte, kAddressBytes>, kEntries> addresses;
};
static_assert(sizeof(Bucket) == kCacheLineBytes && std::endian::native == std::endian::little);

inline uint64_t IdIn(const std::byte* slot) { return Load<uint64_t>(slot); }
inline const std::byte* RowIn(const std::byte* slot) { return slot + sizeof(uint64_t); }

struct alignas(kCacheLineBytes / 2) TableView {
  // How many IDs before its turn a loop over many should ask for a slot.
  static constexpr size_t kLookAhead = 16;

  // An entry of a bucket, or none.
  struct Entry {
    Bucket* bucket = nullptr;
    uint32_t number = 0;

    std::byte* slot() const { return bucket != nullptr ? bucket->Slot(number) : nullptr; }
  };

  size_t PageNumber(uint64_t key) const { return key >> 32 >> shift; }
  Bucket* Page(uint64_t key) const { return directory[PageNumber(key)]; }
  Bucket& BucketOf(uint64_t key, uint32_t step = 0) const {
    return Page(key)[((key >> 16) + step) & bucket_mask];
  }

  Entry Locate(uint64_t id, uint64_t key) const {
    for (uint32_t step = 0; step <= bucket_mask; ++step) {
      Bucket& bucket = BucketOf(key, step);
      for (uint32_t matches = bucket.Matches(TagOf(key)); matches != 0; matches &= matches - 1) {
        if (IdIn(bucket.Slot(Bucket::First(matches))) == id) return {&bucket, Bucket::First(matches)};
      }
      if (!bucket.full()) break;
    }
    return {};
  }

  const std::byte* FindSlot(uint64_t id) const { return Locate(id, IndexKey(id, seed)).slot(); }

  // The row, or null.
  const std::byte* Find(uint64_t id) const {
    const std::byte* slot = FindSlot(id);
    return slot != nullptr ? RowIn(slot) : nullptr;
  }

  // For a loop over `ids` that has come to `position`, and looks each up.
  [[gnu::always_inline]] void LookAhead(std::span<const uint64_t> ids, size_t position) const {
    if (position + 2 * kLookAhead >= ids.size()) return;
    Prefetch(&BucketOf(IndexKey(ids[position + 2 * kLookAhead], seed)));
    const uint64_t key = IndexKey(ids[position + kLookAhead], seed);
    const Bucket& bucket = BucketOf(key);
    if (const std::byte* slot = bucket.FirstSlot(bucket.Matches(TagOf(key)))) PrefetchSlot(slot, row_bytes);
  }

  Bucket* const* directory = nullptr;  // Its size is a power of two. A page may fill neighbouring entries.
  uint64_t seed = 0;                   // The same for all of a node's tables.
  uint32_t shift = 32;                 // 32 less the directory's depth.
  uint32_t bucket_mask = 0;            // One less than the buckets in a page.
  uint32_t row_bytes = 0;
};

}  // namespace sheaf
