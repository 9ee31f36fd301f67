// Each read of a lookup misses the caches and depends on the one before: a directory, a bucket, a slot. So
// IDs pass through a pipeline, whatever their sections, in which each stage prefetches what the next will
// read. The few that are not in the first slot that their bucket suggests wait until the end, and so stall
// nothing.
//
// A prefetch that misses the TLB waits for its address, and overlaps only with those a few hundred
// instructions away. So the pipeline's loops are short, and other work is done before them.
// journal/a-small-index.md has the measurements.
#include "store/gather.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "store/prefetch.h"

namespace sheaf {
namespace {

constexpr size_t kWindowIds = 512;
constexpr size_t kStride = 16;
constexpr size_t kBucketsAhead = 32;      // IDs between FetchBucket and FindSlot.
constexpr size_t kSlotsAhead = 32;        // IDs between FindSlot and the copy.
constexpr size_t kMostPackedBytes = 512;  // Of one table's extents and directory.

// As a template argument: the tables' rows differ in size, or have an uncommon one.
constexpr size_t kAnyRowBytes = 0;

ByteSpan ExtentsAndDirectory(const TableView& table) {
  if (!table.IsSound()) return {};
  return {reinterpret_cast<const std::byte*>(table.extents),
          reinterpret_cast<const std::byte*>(table.directory + table.directory_size())};
}

#ifdef __x86_64__
[[gnu::target("avx512bw,avx512vl")]] inline uint32_t MatchesWithAvx512(const Bucket& bucket, uint16_t tag,
                                                                       uint16_t bits) {
  const __m256i labels = _mm256_load_si256(reinterpret_cast<const __m256i*>(&bucket));
  return Bucket::kAllEntries & _mm256_cmpeq_epi16_mask(labels & _mm256_set1_epi16(static_cast<int16_t>(bits)),
                                                       _mm256_set1_epi16(static_cast<int16_t>(tag)));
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
      rows = CopyRows(some, rows, pace);
      Settle(some, statuses + start);
    }
    return sound_;
  }

 private:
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

  // The compiler makes this a vector loop. Whole strides need no code for a remainder.
  [[gnu::always_inline]] void FindBuckets(size_t count) {
    std::fill_n(&keys_[count], kStride, 0);
    std::fill_n(&pages_[count], kStride, pages_[0]);
    std::fill_n(&masks_[count], kStride, masks_[0]);
    for (size_t first = 0; first < count; first += kStride) {
      for (size_t j = 0; j < kStride; ++j) buckets_[first + j] = pages_[first + j].Home(keys_[first + j]);
      for (size_t j = 0; j < kStride; ++j) tags_[first + j] = masks_[first + j].TagOf(keys_[first + j]);
    }
  }

  // Copies the rows that are in the first slot that their bucket suggests, and notes the others as doubts.
  // Returns the end of the rows.
  [[gnu::always_inline]] std::byte* CopyRows(std::span<const uint64_t> ids, std::byte* rows, Pace pace) {
    const size_t count = ids.size();
    doubt_count_ = 0;
    const auto fetch_slot = [&](size_t i) __attribute__((always_inline)) {
      PrefetchSlot<Cache::kFirst>(slots_[i], RowBytes(i));
    };
    const auto deliver = [&](size_t i) __attribute__((always_inline)) {
      const size_t bytes = RowBytes(i);
      if (matches_[i] != 0 && IdIn(slots_[i]) == ids[i]) [[likely]] {
        CopyRow(rows, RowIn(slots_[i]), bytes);
        Vouch(IsSoundSlot(slots_[i], bytes));
      } else {
        doubts_[doubt_count_++] = {i, rows};
        Prefetch<Cache::kFirst>(buckets_[i] + (buckets_[i]->WasPassed() ? 1 : 0));
      }
      rows += bytes;
    };
    pace == Pace::kEven ? RunEvenly(count, fetch_slot, deliver)
                        : RunInBursts(count, static_cast<size_t>(pace), fetch_slot, deliver);
    return rows;
  }

  // Suits a cold TLB: prefetches follow each other closely. Each step stays two bursts behind the one before.
  [[gnu::always_inline]] void RunInBursts(size_t count, size_t burst, const auto& fetch_slot,
                                          const auto& deliver) {
    const auto behind = [&](size_t asked) { return asked == count ? count : asked - std::min(asked, burst); };
    size_t delivered = 0;
    size_t slots = 0;  // How many IDs have had theirs asked for.
    size_t buckets = 0;
    while (delivered < count) {
      const size_t due = behind(slots), found = behind(buckets), next = std::min(count, buckets + burst);
      for (size_t i = slots; i < found; ++i) FindSlot(i);
      for (; buckets < next; ++buckets) FetchBucket(buckets);
      for (; slots < found; ++slots) fetch_slot(slots);
      for (; delivered < due; ++delivered) deliver(delivered);
    }
  }

  // Suits a warm one: the work hides behind the fetches.
  [[gnu::always_inline]] void RunEvenly(size_t count, const auto& fetch_slot, const auto& deliver) {
    const auto find_and_fetch_slot = [&](size_t i) __attribute__((always_inline)) {
      FindSlot(i);
      fetch_slot(i);
    };
    for (size_t i = 0; i < std::min(count, kBucketsAhead); ++i) FetchBucket(i);
    for (size_t i = 0; i < std::min(count, kSlotsAhead); ++i) {
      if (i + kBucketsAhead < count) FetchBucket(i + kBucketsAhead);
      find_and_fetch_slot(i);
    }
    size_t i = 0;
    for (; i + kSlotsAhead + kBucketsAhead < count; ++i) {  // The pipeline is full.
      FetchBucket(i + kSlotsAhead + kBucketsAhead);
      find_and_fetch_slot(i + kSlotsAhead);
      deliver(i);
    }
    for (; i < count; ++i) {
      if (i + kSlotsAhead < count) find_and_fetch_slot(i + kSlotsAhead);
      deliver(i);
    }
  }

  [[gnu::always_inline]] void FetchBucket(size_t i) const { Prefetch<Cache::kFirst>(buckets_[i]); }

  static uint32_t Matches(const Bucket& bucket, uint16_t tag, uint16_t bits) {
#ifdef __x86_64__
    if (kLoop == GatherLoop::kAvx512) return MatchesWithAvx512(bucket, tag, bits);
#endif
    return kLoop == GatherLoop::kPortable ? bucket.PortableMatches(tag, bits) : bucket.Matches(tag, bits);
  }

  // Only damage makes it take a branch. Without a match, the spare entry yields an address in the first
  // extent that is prefetched but never read.
  [[gnu::always_inline]] void FindSlot(size_t i) {
    const Bucket& bucket = *buckets_[i];
    const uint32_t matches = Vouch(bucket.HasSoundParity()) ? Matches(bucket, tags_[i], masks_[i].bits()) : 0;
    const size_t entry = std::countr_zero(matches | 1U << Bucket::kEntries);
    const uint16_t label = bucket.labels[entry] * (matches != 0 ? 1 : 0);
    const ExtentRef extent = tables_[i]->extents[masks_[i].ExtentOf(label)];
    matches_[i] = Vouch(extent.IsSound()) ? matches : 0;
    slots_[i] = extent.At(bucket.places[entry] * SlotBytes(RowBytes(i)));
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

  // A copy of a known size is a few instructions. Any other is a call.
  [[gnu::always_inline]] static void CopyRow(std::byte* to, const std::byte* row, size_t bytes) {
    switch (bytes) {
      case 16:
        return Copy<16>(to, row);
      case 32:
        return Copy<32>(to, row);
      case 64:
        return Copy<64>(to, row);
      case 128:
        return Copy<128>(to, row);
      case 256:
        return Copy<256>(to, row);
      default:
        std::memcpy(to, row, bytes);
    }
  }

  // The IDs that are missing, have gone on to a later bucket, or share their tag with another.
  [[gnu::always_inline]] void Settle(std::span<const uint64_t> ids, RowStatus* statuses) {
    size_t open = 0;
    for (const auto [i, row] : std::span(doubts_.data(), doubt_count_)) {
      std::memset(row, 0, RowBytes(i));
      statuses[i] = RowStatus::kMissing;
      Vouch(buckets_[i]->HasSoundCode());
      doubts_[open] = {i, row};
      open += matches_[i] != 0 || buckets_[i]->WasPassedBy(keys_[i]) ? 1 : 0;
    }
    for (const auto [i, row] : std::span(doubts_.data(), open)) tables_[i]->PrefetchSlots(keys_[i]);
    for (const auto [i, row] : std::span(doubts_.data(), open)) {
      const Bucket::Entry entry = tables_[i]->Locate(ids[i], keys_[i]);
      if (Vouch(!entry.damaged) && entry.bucket != nullptr) {
        CopyRow(row, RowIn(tables_[i]->Slot(entry)), RowBytes(i));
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
  std::array<uint16_t, kWindowIds> matches_;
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
