// What a lookup reads of one table in one version. The owner is Snapshot.
//
//   ID -> key -> directory (the version's own) -> page (shared by versions) -> bucket -> slot (ID and row)
//
// A lookup's cost goes with the memory that the index is spread over, so the index is small: about 6.5 bytes
// a row. journal/a-small-index.md has the measurements.
//
// A slot has a CRC, a bucket 16 bits of parity, and each other thing on that path one. So a flipped bit
// anywhere on it is noticed before it is used. No CRC vouches for a miss, so that also checks a code which
// any two flipped bits of the bucket break. A change keeps a failing check failing.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <type_traits>

#include "base/bytes.h"
#include "base/hash.h"
#include "store/prefetch.h"
#include "store/slot.h"

namespace sheaf {

// The key's top 32 bits choose the page, and the next 16 the bucket. The low 16 give the tag.
constexpr uint64_t IndexKey(uint64_t id, uint64_t seed) { return Mix(id ^ seed); }

// A table's slots lie in extents. The top 16 bits of a slot's number are those of its extent.
using SlotNumber = uint32_t;
inline constexpr uint32_t kExtentSlots = 1U << 16;

// Which of an entry's 16 bits of label hold its tag. The low ones hold its extent, so a table with more
// extents has shorter tags: 10 bits up to 3 million rows, 8 at 13 million, and 5 at 100 million.
class TagMask {
 public:
  static constexpr size_t kMostExtents = size_t{1} << 15;

  TagMask() = default;

  // With room to grow.
  static constexpr TagMask For(size_t extents) {
    return TagMask(-std::clamp<size_t>(std::bit_ceil(extents * 5 / 4), 64, kMostExtents));
  }

  uint16_t bits() const { return bits_; }
  uint16_t extents() const { return -bits_; }

  // Never 0, which is an unused entry's label.
  uint16_t TagOf(uint64_t key) const { return std::max<uint16_t>(key & bits_, extents()); }
  uint16_t ExtentOf(uint16_t label) const { return label & ~bits_; }

  bool operator==(const TagMask&) const = default;

 private:
  explicit constexpr TagMask(size_t bits) : bits_(static_cast<uint16_t>(bits)) {}

  uint16_t bits_;
};

[[gnu::always_inline]] inline bool IsOdd(uint64_t bits) { return __builtin_parityll(bits) != 0; }

// The exclusive or of all its 64-bit words.
template <class T>
[[gnu::always_inline]] inline uint64_t XorOfWords(const T& object) {
  uint64_t sum = 0;
  static_assert(sizeof object % sizeof sum == 0);
  for (size_t at = 0; at < sizeof object; at += sizeof sum)
    sum ^= Load<uint64_t>(reinterpret_cast<const std::byte*>(&object) + at);
  return sum;
}

// Uses the top bit to make the number of ones odd.
inline uint64_t WithParity(uint64_t bits) { return bits | uint64_t{!IsOdd(bits)} << 63; }

// Where an extent's slots begin.
class ExtentRef {
 public:
  explicit ExtentRef(std::byte* slots) : bits_(WithParity(std::bit_cast<uintptr_t>(slots))) {}

  // Any offset will do for an address that is not read.
  std::byte* At(size_t offset) const { return std::bit_cast<std::byte*>((bits_ << 1 >> 1) + offset); }
  bool IsSound() const { return IsOdd(bits_); }

 private:
  uint64_t bits_;
};

// One cache line. A row that finds its bucket full leaves a mark and goes to the next in the page.
struct alignas(kCacheLineBytes) Bucket {
  static constexpr uint32_t kEntries = 15;
  static constexpr uint32_t kAllEntries = (1U << kEntries) - 1;

  // The exclusive or of its 16-bit words. It is not 0, so that a line of zeros or of ones is unsound.
  static constexpr uint16_t kSoundSum = 1;

  // An entry of a bucket, or none.
  struct Entry {
    Bucket* bucket = nullptr;
    uint32_t number = 0;
    bool damaged = false;  // The search met damage, and so says nothing.
  };

  static Bucket Empty() {
    Bucket bucket{};
    bucket.labels.back() = kSoundSum;
    return bucket;
  }

  [[gnu::always_inline]] bool HasSoundParity() const {
    uint64_t sum = XorOfWords(*this);
    sum ^= sum >> 32;
    return static_cast<uint16_t>(sum ^ sum >> 16) == kSoundSum;
  }

  // Parity misses the same bit of two words. So each word has a code of its own, and the bucket keeps the
  // exclusive or of the codes of those with an odd number of ones. A code has an even number of ones, so that
  // none looks like a flip in that sum. The word that keeps the parity has none.
  static constexpr uint16_t kCodeBits = 63;
  static uint16_t CodeOf(uint32_t word) { return WithEvenOnes(word ^ kEntries); }
  static uint16_t WithEvenOnes(uint32_t five_bits) { return five_bits | uint32_t{IsOdd(five_bits)} << 5; }

  [[gnu::always_inline]] bool HasSoundCode() const {
    auto four = std::bit_cast<std::array<uint64_t, 8>>(*this);  // Words at a time.
    four[7] &= ~(uint64_t{kCodeBits} << 48);
    const uint64_t later = four[4] ^ four[5] ^ four[6] ^ four[7];
    const uint64_t all = four[0] ^ four[1] ^ four[2] ^ four[3] ^ later;
    const auto bit = [](uint64_t words, uint32_t value) { return IsOdd(words) ? value : 0; };
    const uint32_t sum = bit(all & 0x0000'ffff'0000'ffff, 1) | bit(all & 0xffff'ffff, 2) |
                         bit(four[0] ^ four[2] ^ four[4] ^ four[6], 4) |
                         bit(four[0] ^ four[1] ^ four[4] ^ four[5], 8) | bit(later, 16);
    return WithEvenOnes(sum) == (places.back() & kCodeBits);
  }

  bool IsSound() const { return HasSoundParity() && HasSoundCode(); }

  // Bit e is set if these bits of entry e's label are the tag.
  uint32_t PortableMatches(uint16_t tag, uint16_t bits) const {
    constexpr uint64_t kOnes = 0x0001'0001'0001'0001;
    constexpr uint64_t kLowBits = kOnes * 0x7fff;
    constexpr uint64_t kBringTogether = 0x1'0002'0004'0008;  // Bit 16n goes to 48 + n.
    uint32_t matches = 0;
    for (uint32_t entry = 0; entry < kEntries; entry += 4) {
      const auto four = Load<uint64_t>(reinterpret_cast<const std::byte*>(&labels[entry]));
      const uint64_t difference = (four & bits * kOnes) ^ (tag * kOnes);
      const uint64_t equal = ~(((difference & kLowBits) + kLowBits) | difference) >> 15 & kOnes;
      matches |= static_cast<uint32_t>(equal * kBringTogether >> 48) << entry;
    }
    return matches & kAllEntries;
  }

  uint32_t Matches(uint16_t tag, uint16_t bits) const {
#ifdef __SSE2__
    using Eight [[gnu::vector_size(16)]] = uint16_t;
    const auto half = [&](size_t first) {
      return Load<Eight>(reinterpret_cast<const std::byte*>(&labels[first]));
    };
    return kAllEntries & _mm_movemask_epi8(_mm_packs_epi16(__m128i((half(0) & bits) == tag),
                                                           __m128i((half(8) & bits) == tag)));
#else
    return PortableMatches(tag, bits);
#endif
  }

  uint32_t unused() const { return Matches(0, UINT16_MAX); }

  SlotNumber Slot(uint32_t entry, TagMask mask) const {
    return mask.ExtentOf(labels[entry]) * kExtentSlots + places[entry];
  }
  void Set(uint32_t entry, uint16_t tag, SlotNumber slot) {
    Change(labels[entry], tag | slot / kExtentSlots);
    Change(places[entry], slot % kExtentSlots);
  }
  void Change(uint16_t& word, uint16_t value) {
    const auto number =
        (reinterpret_cast<std::byte*>(&word) - reinterpret_cast<std::byte*>(this)) / sizeof word;
    // No branch, since it could not be predicted.
    const uint16_t code = CodeOf(number) & -uint32_t{IsOdd(word ^ value)};
    labels.back() ^= word ^ value ^ code;
    word = value;
    places.back() ^= code;
  }

  static uint16_t MarkOf(uint64_t key) { return (kCodeBits + 1) << (key % 64 * 10 / 64); }
  bool WasPassed() const { return places.back() > kCodeBits; }
  bool WasPassedBy(uint64_t key) const { return (places.back() & MarkOf(key)) != 0; }
  void NotePassedBy(uint64_t key) { Change(places.back(), places.back() | MarkOf(key)); }

  std::array<uint16_t, kEntries + 1> labels;  // The last keeps the bucket sound.
  std::array<uint16_t, kEntries + 1> places;  // In the extents. The last holds the marks and the code.
};
static_assert(sizeof(Bucket) == kCacheLineBytes && std::endian::native == std::endian::little);

// An entry of a directory: where a page is and how many buckets it has. The page holds the keys that share
// their top depth() bits.
class PageRef {
 public:
  static constexpr int kAddressBits = 48;

  PageRef() = default;
  PageRef(Bucket* data, uint32_t buckets, uint32_t depth)
      : bits_(WithParity(uint64_t{buckets} << kAddressBits | std::bit_cast<uintptr_t>(data) | depth)) {}

  Bucket* data() const {
    return std::bit_cast<Bucket*>(bits_ & ((uint64_t{1} << kAddressBits) - sizeof(Bucket)));
  }
  uint32_t buckets() const { return bits_ << 1 >> (kAddressBits + 1); }
  uint32_t depth() const { return bits_ % sizeof(Bucket); }
  bool IsSound() const { return IsOdd(bits_); }

  Bucket* Home(uint64_t key) const { return data() + (static_cast<uint16_t>(key >> 16) * buckets() >> 16); }
  Bucket* After(Bucket* bucket) const { return bucket + 1 < data() + buckets() ? bucket + 1 : data(); }

  bool operator==(const PageRef&) const = default;

 private:
  uint64_t bits_;
};

struct alignas(kCacheLineBytes / 2) TableView {
  // How many IDs before its turn a loop over many should ask for a slot.
  static constexpr size_t kLookAhead = 16;

  size_t PageNumber(uint64_t key) const { return key >> 32 >> shift; }
  size_t directory_size() const { return uint64_t{1} << (32 - shift); }
  PageRef Page(uint64_t key) const { return directory[PageNumber(key)]; }

  size_t stride() const { return SlotBytes(row_bytes); }
  const std::byte* Slot(SlotNumber number) const {
    return extents[number / kExtentSlots].At(number % kExtentSlots * stride());
  }
  const std::byte* Slot(Bucket::Entry entry) const { return Slot(entry.bucket->Slot(entry.number, mask)); }

  // Of the fields here. Call UpdateCheck after changing a sound view.
  bool IsSound() const { return !IsOdd(XorOfWords(*this)); }
  void UpdateCheck() { check ^= IsSound() ? 0 : 1; }

  // The fields, the extents and the directory.
  bool HasSoundDirectory() const {
    return IsSound() &&
           std::all_of(extents, reinterpret_cast<const ExtentRef*>(directory),
                       std::mem_fn(&ExtentRef::IsSound)) &&
           std::all_of(directory, directory + directory_size(), std::mem_fn(&PageRef::IsSound));
  }

  // The first entry that has the key's tag and is wanted.
  [[gnu::always_inline]] Bucket::Entry Search(uint64_t key, const auto& is_wanted) const {
    const PageRef page = Page(key);
    if (!page.IsSound()) return {.damaged = true};
    Bucket* bucket = page.Home(key);
    for (uint32_t left = page.buckets(); left > 0; --left, bucket = page.After(bucket)) {
      if (!bucket->HasSoundParity()) return {.damaged = true};
      for (uint32_t matches = bucket->Matches(mask.TagOf(key), mask.bits()); matches != 0;
           matches &= matches - 1) {
        const uint32_t number = std::countr_zero(matches);
        if (!extents[mask.ExtentOf(bucket->labels[number])].IsSound()) return {.damaged = true};
        if (is_wanted(Bucket::Entry{bucket, number})) return {bucket, number};
      }
      if (!bucket->HasSoundCode()) return {.damaged = true};
      if (!bucket->WasPassedBy(key)) break;
    }
    return {};
  }

  bool HasSoundSlot(Bucket::Entry entry) const { return IsSoundSlot(Slot(entry), row_bytes); }

  // Checks every slot that it meets, since one with another ID may have had this one.
  Bucket::Entry Locate(uint64_t id, uint64_t key) const {
    bool sound = true;
    const Bucket::Entry found = Search(key, [&](Bucket::Entry entry) {
      const uint64_t other = IdIn(Slot(entry));
      sound = HasSoundSlot(entry) && mask.TagOf(IndexKey(other, seed)) == mask.TagOf(key);
      return !sound || other == id;
    });
    return sound ? found : Bucket::Entry{.damaged = true};
  }

  // The row, or null. Either may come of damage, so this is for those who go on to compare a digest.
  const std::byte* Find(uint64_t id, uint64_t key) const {
    const Bucket::Entry entry = Search(key, [&](Bucket::Entry other) { return IdIn(Slot(other)) == id; });
    return entry.bucket != nullptr ? RowIn(Slot(entry)) : nullptr;
  }
  const std::byte* Find(uint64_t id) const { return IsSound() ? Find(id, IndexKey(id, seed)) : nullptr; }

  // Asks for every slot that a search for the key could read.
  [[gnu::always_inline]] void PrefetchSlots(uint64_t key) const {
    Search(key, [&](Bucket::Entry entry) __attribute__((always_inline)) {
      PrefetchSlot<Cache::kFirst>(Slot(entry), row_bytes);
      return false;
    });
  }

  // For a loop over `ids` that has come to `position`, and looks each up.
  [[gnu::always_inline]] void LookAhead(std::span<const uint64_t> ids, size_t position) const {
    // A small delta has so few IDs of a table that the first turn must ask for those before too.
    const auto from = [&](size_t ahead) { return position > 0 ? position + ahead : 0; };
    for (size_t i = from(2 * kLookAhead); i <= position + 2 * kLookAhead && i < ids.size(); ++i) {
      const uint64_t far = IndexKey(ids[i], seed);
      Prefetch(Page(far).Home(far));
    }
    for (size_t i = from(kLookAhead); i <= position + kLookAhead && i < ids.size(); ++i)
      PrefetchSlots(IndexKey(ids[i], seed));
  }

  const PageRef* directory = nullptr;  // Its size is a power of two. A page may fill neighbouring entries.
  const ExtentRef* extents = nullptr;  // Never empty. They lie just before the directory.
  uint64_t seed = 0;                   // The same for all of a node's tables.
  uint32_t row_bytes = 0;
  uint8_t shift = 32;  // 32 less the directory's depth.
  uint8_t check = 0;
  TagMask mask = TagMask::For(0);
};
static_assert(std::has_unique_object_representations_v<TableView>);

}  // namespace sheaf
