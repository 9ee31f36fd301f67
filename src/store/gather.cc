// Each read of a lookup misses the caches and depends on the one before: a directory, a bucket, a slot. So
// IDs pass through a pipeline, whatever their sections, in which each step prefetches what the next will
// read. The few that are not in the first slot that their bucket suggests wait until the end, and so stall
// nothing.
//
// A prefetch that misses the TLB waits for its address, and overlaps only with those a few hundred
// instructions away. So prefetches come in bursts, and every other instruction adds to the time.
// journal/rows-stay-packed.md has the measurements.
#include "store/gather.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "store/prefetch.h"

namespace sheaf {
namespace {

constexpr size_t kWindowIds = 512;
constexpr size_t kStride = 16;
constexpr size_t kMostPackedBytes = 512;  // Of one table's extents and directory.

// As a template argument: the tables' rows differ in size, or have an uncommon one.
constexpr size_t kAnyRowBytes = 0;

ByteSpan ExtentsAndDirectory(const TableView& table) {
  if (!table.IsSound()) return {};
  return {reinterpret_cast<const std::byte*>(table.extents),
          reinterpret_cast<const std::byte*>(table.directory + table.directory_size())};
}

// Where an ID's search goes if its bucket suggests no slot: to whichever of these is another ID.
constexpr std::array<uint64_t, 2> kStrangers{0, 1};

#ifdef __x86_64__
// As Bucket::Matches, but with two bits for each entry.
[[gnu::target("avx2")]] inline uint32_t MatchingBytes(const Bucket& bucket, uint16_t tag, uint16_t bits) {
  using Sixteen [[gnu::vector_size(32)]] = uint16_t;
  const auto labels = Sixteen(_mm256_load_si256(reinterpret_cast<const __m256i*>(&bucket)));
  return ((1U << 2 * Bucket::kEntries) - 1) & _mm256_movemask_epi8(__m256i((labels & bits) == tag));
}

[[gnu::target("avx2"), gnu::always_inline]] inline __m256i Halved(const Bucket* bucket) {
  const auto* halves = reinterpret_cast<const __m256i*>(bucket);
  return halves[0] ^ halves[1];
}

// Halves each, and interleaves the results.
[[gnu::target("avx2"), gnu::always_inline]] inline __m256i Halved(__m256i one, __m256i other) {
  return _mm256_unpacklo_epi32(one, other) ^ _mm256_unpackhi_epi32(one, other);
}

// Bucket::HasSoundParity of four, which share most of the steps.
[[gnu::target("avx2")]] inline bool FourHaveSoundParity(const Bucket* const* four) {
  const __m256i wide =
      Halved(Halved(Halved(four[0]), Halved(four[1])), Halved(Halved(four[2]), Halved(four[3])));
  const __m128i sums = _mm256_castsi256_si128(wide) ^ _mm256_extracti128_si256(wide, 1);
  return _mm_testz_si128(sums ^ _mm_srli_epi32(sums, 16) ^ _mm_set1_epi32(Bucket::kSoundSum),
                         _mm_set1_epi32(UINT16_MAX)) != 0;
}
#endif

// Takes a call kWindowIds IDs at a time. All of it is inlined into a function that is compiled for `kLoop`.
template <GatherLoop kLoop, size_t kRowBytes>
class Window {
 public:
  [[gnu::always_inline]] bool Gather(const TableView* tables, std::span<const CallSection> sections,
                                     std::span<const uint64_t> ids, std::byte* rows, RowStatus* statuses,
                                     Pace pace) {
    if (ids.empty()) return true;
    sound_ = tables->IsSound();
    for (const CallSection& section : sections) {
      Vouch(tables[section.table].IsSound());
      PrefetchBytes<Cache::kFirst>(tables[section.table].extents, kMostPackedBytes / 2);
    }
    const CallSection* next_section = sections.data();
    CallSection left;
    for (size_t start = 0; start < ids.size() && sound_; start += kWindowIds) {
      const std::span<const uint64_t> some = ids.subspan(start, std::min(kWindowIds, ids.size() - start));
      const uint64_t seed = tables->seed;
      for (size_t i = 0; i < some.size(); ++i) keys_[i] = IndexKey(some[i], seed);
      for (size_t i = 0; i < some.size();) {
        if (left.count == 0) left = *next_section++;
        const size_t count = std::min<size_t>(left.count, some.size() - i);
        FindPages(tables[left.table], i, i + count);
        left.count -= count;
        i += count;
      }
      if (!sound_) break;
      FindBuckets(some.size());
      std::fill_n(statuses + start, some.size(), RowStatus::kFound);
      rows = CopyRows(some, rows, statuses + start, pace);
      if (sound_) Settle(some, statuses + start);
    }
    return sound_;
  }

 private:
  static constexpr bool kHasAvx2 = kLoop >= GatherLoop::kAvx2;
  // From here on a call for the CRC pays. Without AVX-512, the CRCs of shorter rows overlap well enough.
  static constexpr size_t kLongRowBytes = kLoop == GatherLoop::kAvx512 ? kLongCrcBytes : 2 * kLongCrcBytes;

  struct Doubt {
    size_t position;
    std::byte* row;
  };

  size_t RowBytes(size_t i) const { return kRowBytes == kAnyRowBytes ? tables_[i]->row_bytes : kRowBytes; }

  [[gnu::always_inline]] void FindPages(const TableView& table, size_t first, size_t end) {
    const TableView local = table;
    for (size_t i = first; i < end; ++i) {
      tables_[i] = &table;
      masks_[i] = local.mask;
      pages_[i] = local.Page(keys_[i]);
      Vouch(pages_[i].IsSound());
      asm("");  // Sections are short, and a vector loop here would be much more code to fetch.
    }
  }

  // The compiler makes this a vector loop. Whole strides need no code for a remainder, and the
  // last is filled with the first ID, whose bucket is fetched anyway.
  [[gnu::always_inline]] void FindBuckets(size_t count) {
    std::fill_n(&keys_[count], kStride, keys_[0]);
    std::fill_n(&pages_[count], kStride, pages_[0]);
    std::fill_n(&masks_[count], kStride, masks_[0]);
    for (size_t first = 0; first < count; first += kStride) {
      for (size_t j = 0; j < kStride; ++j) buckets_[first + j] = pages_[first + j].Home(keys_[first + j]);
      for (size_t j = 0; j < kStride; ++j) tags_[first + j] = masks_[first + j].TagOf(keys_[first + j]);
    }
  }

  // Answers the IDs that their first bucket decides, and leaves the others as doubts. Returns the end of the
  // rows.
  [[gnu::always_inline]] std::byte* CopyRows(std::span<const uint64_t> ids, std::byte* rows,
                                             RowStatus* statuses, Pace pace) {
    const size_t count = ids.size();
    doubt_count_ = 0;
    // How many IDs have passed each step.
    size_t asked = 0;
    size_t found = 0;
    size_t delivered = 0;
    for (size_t front = pace.burst; delivered < count; front += pace.burst) {
      const auto behind = [&](size_t lag) { return std::min(count, front - std::min(front, lag)); };
      const size_t to_ask = behind(0), to_find = behind(pace.lag), to_deliver = behind(2 * size_t{pace.lag});
      for (size_t i = found; i < to_find; i += Pace::kLeastBurst) Vouch(HaveSoundParity(i));
      if (!sound_) break;
      for (size_t i = found; i < to_find; ++i) FindSlot(i, ids[i]);
      if (!sound_) break;
      for (; asked < to_ask; ++asked) Prefetch<Cache::kFirst>(buckets_[asked]);
      Doubt* const first_doubt = doubts_.data() + doubt_count_;
      Doubt* end = first_doubt;
      const auto fetch_slot = [&](size_t i) __attribute__((always_inline)) {
        PrefetchSlot<Cache::kFirst>(slots_[i], RowBytes(i));
      };
      const auto deliver = [&](size_t i) __attribute__((always_inline)) {
        const std::byte* const slot = slots_[i];
        const size_t bytes = RowBytes(i);
        if (IdIn(slot) == ids[i]) [[likely]] {
          Vouch(CopyAndCheck(rows, slot, bytes));
        } else {
          *end++ = {i, rows};
        }
        rows += bytes;
      };
      for (; pace.is_even && found < to_find && delivered < to_deliver; ++found, ++delivered) {
        fetch_slot(found);
        deliver(delivered);
      }
      for (; found < to_find; ++found) fetch_slot(found);
      for (; delivered < to_deliver; ++delivered) deliver(delivered);
      for (const Doubt doubt : std::span(first_doubt, end)) Pursue(doubt, statuses);
    }
    return rows;
  }

  [[gnu::always_inline]] bool HaveSoundParity(size_t first) const {
#ifdef __x86_64__
    if constexpr (kHasAvx2) return FourHaveSoundParity(&buckets_[first]);
#endif
    return std::all_of(&buckets_[first], &buckets_[first] + Pace::kLeastBurst,
                       std::mem_fn(&Bucket::HasSoundParity));
  }

  // Of the entries with the ID's tag. Each has kBitsPerMatch bits.
  static constexpr size_t kBitsPerMatch = kHasAvx2 ? 2 : 1;
  [[gnu::always_inline]] uint32_t Matches(size_t i) const {
    const Bucket& bucket = *buckets_[i];
    const uint16_t tag = tags_[i], bits = masks_[i].bits();
#ifdef __x86_64__
    if constexpr (kHasAvx2) return MatchingBytes(bucket, tag, bits);
#endif
    return kLoop == GatherLoop::kPortable ? bucket.PortableMatches(tag, bits) : bucket.Matches(tag, bits);
  }

  // The bucket has sound parity.
  [[gnu::always_inline]] void FindSlot(size_t i, const uint64_t& id) {
    const Bucket& bucket = *buckets_[i];
    if (const uint32_t matches = Matches(i); matches != 0) [[likely]] {
      const size_t offset = std::countr_zero(uint64_t{matches}) * (sizeof(uint16_t) / kBitsPerMatch);
      const auto word = [&](const auto& words) -> size_t {
        return Load<uint16_t>(reinterpret_cast<const std::byte*>(words.data()) + offset);
      };
      const ExtentRef extent = tables_[i]->extents[word(bucket.labels) - tags_[i]];
      Vouch(extent.IsSound());
      slots_[i] = extent.At(word(bucket.places) * SlotBytes(RowBytes(i)));
    } else {
      slots_[i] = reinterpret_cast<const std::byte*>(&kStrangers[id == kStrangers[0] ? 1 : 0]);
      Prefetch<Cache::kFirst>(&bucket + (bucket.WasPassedBy(keys_[i]) ? 1 : 0));
    }
  }

  [[gnu::always_inline]] bool Vouch(bool sound) {
    if (!sound) [[unlikely]]
      sound_ = false;
    return sound;
  }

  template <size_t kBytes>
  [[gnu::always_inline]] static void Copy(std::byte* to, const std::byte* row) {
    // memcpy would not use the widest vectors.
    constexpr size_t kWidest = kLoop == GatherLoop::kAvx512 ? 64 : kLoop == GatherLoop::kAvx2 ? 32 : 16;
    constexpr size_t kStep = std::min(kBytes, kWidest);
    using Vector [[gnu::vector_size(kStep)]] = char;
    for (size_t offset = 0; offset < kBytes; offset += kStep) {
      Vector piece;
      std::memcpy(&piece, row + offset, kStep);
      std::memcpy(to + offset, &piece, kStep);
    }
  }

#ifdef __x86_64__
  // Copies pieces of kBytes while that many are left, and adds them to the CRC.
  template <size_t kBytes, class Word = uint64_t>
  [[gnu::always_inline]] static void CopyPieces(std::byte* to, const std::byte* row, size_t& at, size_t end,
                                                uint64_t& crc) {
    for (; at + kBytes <= end; at += kBytes) {
      Copy<kBytes>(to + at, row + at);
      for (size_t word = 0; word < kBytes; word += sizeof(Word)) AddToCrc32c<Word>(crc, row + at + word);
    }
  }
#endif

  // A short row is copied and checked in one loop, so a change of size misleads only one branch.
  [[gnu::always_inline]] static bool CopyAndCheck(std::byte* to, const std::byte* slot, size_t bytes) {
    const std::byte* const row = RowIn(slot);
#ifdef __x86_64__
    if (kHasAvx2 && bytes < kLongRowBytes) {
      uint64_t crc = kRowCheckStart;
      AddToCrc32c<uint64_t>(crc, slot);
      size_t at = 0;
      CopyPieces<kRowBytes == kAnyRowBytes ? 32 : kRowBytes>(to, row, at, bytes, crc);
      if (at < bytes) {
        CopyPieces<sizeof(uint64_t)>(to, row, at, bytes, crc);
        CopyPieces<sizeof(uint32_t), uint32_t>(to, row, at, bytes, crc);
        CopyPieces<1, uint8_t>(to, row, at, bytes, crc);
      }
      return static_cast<uint32_t>(crc) == Load<uint32_t>(row + bytes);
    }
#endif
    if constexpr (kRowBytes == kAnyRowBytes) {
      std::memcpy(to, row, bytes);
    } else {
      Copy<kRowBytes>(to, row);
    }
    return IsSoundSlot(slot, bytes);
  }

  // For an ID that is missing, has gone on to a later bucket, or shares its tag with another. Unless it is
  // surely missing, it stays a doubt, whose slots arrive while the pipeline goes on.
  [[gnu::always_inline]] void Pursue(Doubt doubt, RowStatus* statuses) {
    const size_t i = doubt.position;
    std::memset(doubt.row, 0, RowBytes(i));
    statuses[i] = RowStatus::kMissing;
    if (Matches(i) != 0 || buckets_[i]->WasPassedBy(keys_[i])) {
      tables_[i]->PrefetchSlots(keys_[i]);
      doubts_[doubt_count_++] = doubt;
    } else {
      Vouch(buckets_[i]->HasSoundCode());
    }
  }

  [[gnu::always_inline]] void Settle(std::span<const uint64_t> ids, RowStatus* statuses) {
    for (const auto [i, row] : std::span(doubts_.data(), doubt_count_)) {
      const Bucket::Entry entry = tables_[i]->Locate(ids[i], keys_[i]);
      if (Vouch(!entry.damaged) && entry.bucket != nullptr) {
        std::memcpy(row, RowIn(tables_[i]->Slot(entry)), RowBytes(i));
        statuses[i] = RowStatus::kFound;
      }
    }
  }

  // None of it is initialised.
  std::array<uint64_t, kWindowIds + kStride> keys_;
  std::array<const TableView*, kWindowIds> tables_;
  std::array<TagMask, kWindowIds + kStride> masks_;
  std::array<PageRef, kWindowIds + kStride> pages_;
  std::array<const Bucket*, kWindowIds> buckets_;
  std::array<uint16_t, kWindowIds> tags_;
  std::array<const std::byte*, kWindowIds> slots_;
  bool sound_;  // Nothing that it has read is damaged.
  size_t doubt_count_;
  std::array<Doubt, kWindowIds> doubts_;
};

template <GatherLoop kLoop, size_t kRowBytes, class... Arguments>
[[gnu::always_inline]] inline bool GatherAll(Arguments... arguments) {
  Window<kLoop, kRowBytes> window;
  return window.Gather(arguments...);
}

template <GatherLoop kLoop, size_t kRowBytes, class... Arguments>
[[gnu::flatten]] bool Baseline(Arguments... arguments) {
  return GatherAll<kLoop, kRowBytes>(arguments...);
}

#ifdef __x86_64__
template <size_t kRowBytes, class... Arguments>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2")]] bool WithAvx2(Arguments... arguments) {
  return GatherAll<GatherLoop::kAvx2, kRowBytes>(arguments...);
}

template <size_t kRowBytes, class... Arguments>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2")]] bool WithAvx512(
    Arguments... arguments) {
  return GatherAll<GatherLoop::kAvx512, kRowBytes>(arguments...);
}
#endif

template <size_t kRowBytes>
Gatherer::Function ForLoop([[maybe_unused]] GatherLoop loop) {
#ifdef __x86_64__
  if (loop == GatherLoop::kAvx512) return WithAvx512<kRowBytes>;
  if (loop == GatherLoop::kAvx2) return WithAvx2<kRowBytes>;
  if (loop == GatherLoop::kSse2) return Baseline<GatherLoop::kSse2, kRowBytes>;
#endif
  return Baseline<GatherLoop::kPortable, kRowBytes>;
}

Gatherer::Function ChooseGather(std::span<const TableView> tables, GatherLoop loop) {
  const auto all_have = [&](size_t row_bytes) {
    return std::ranges::all_of(tables, [&](const TableView& table) { return table.row_bytes == row_bytes; });
  };
  if (all_have(32)) return ForLoop<32>(loop);
  if (all_have(64)) return ForLoop<64>(loop);
  if (all_have(128)) return ForLoop<128>(loop);
  if (all_have(256)) return ForLoop<256>(loop);
  return ForLoop<kAnyRowBytes>(loop);
}

}  // namespace

GatherLoop BestGatherLoop() {
#ifdef __x86_64__
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2")) return GatherLoop::kSse2;
  const bool wide = __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw") &&
                    __builtin_cpu_supports("avx512vl");
  return wide ? GatherLoop::kAvx512 : GatherLoop::kAvx2;
#else
  return GatherLoop::kPortable;
#endif
}

Gatherer::Gatherer(std::span<const TableView> tables, GatherLoop loop) : gather_(ChooseGather(tables, loop)) {
  const auto packed = [](const TableView& table) {
    const ByteSpan bytes = ExtentsAndDirectory(table);
    return bytes.size() <= kMostPackedBytes ? bytes : ByteSpan();
  };
  size_t size = tables.size_bytes();
  for (const TableView& table : tables) size += packed(table).size();
  Buffer memory(size);
  auto* view = memory.as<TableView>();
  tables_ = view;
  std::byte* next = memory.data() + tables.size_bytes();
  for (TableView table : tables) {
    if (const ByteSpan bytes = packed(table); !bytes.empty()) {
      table.extents = reinterpret_cast<ExtentRef*>(next);
      next = std::ranges::copy(bytes, next).out;
      table.directory = reinterpret_cast<PageRef*>(next) - table.directory_size();
      table.UpdateCheck();
    }
    *view++ = table;
  }
  memory_ = std::move(memory).Freeze();
}

bool Gatherer::Gather(std::span<const CallSection> sections, std::span<const uint64_t> ids, std::byte* rows,
                      RowStatus* statuses) const {
  thread_local PaceChooser chooser;
  return chooser.Run(ids.size(), [&](Pace pace) { return Gather(sections, ids, rows, statuses, pace); }, Now);
}

}  // namespace sheaf
