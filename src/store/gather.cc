// Each read of a lookup misses the caches and depends on the one before: a directory, a bucket, a slot. So
// IDs pass through a pipeline, whatever their sections, in which each stage prefetches what the next will
// read. The few that are not in the first slot that their bucket suggests wait until the end, and so stall
// nothing. journal/paged-layout.md has the measurements behind the constants.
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
constexpr size_t kBucketsAhead = 64;  // IDs between FetchBucket and FetchSlot.
constexpr size_t kSlotsAhead = 64;    // IDs between FetchSlot and Deliver.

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

// Up to kWindowIds IDs of a call. All of it is inlined into a function that is compiled for `kLoop`.
template <GatherLoop kLoop, size_t kRowBytes>
class Window {
 public:
  // Returns the end of the rows that it wrote.
  [[gnu::always_inline]] std::byte* Gather(const TableView* tables, const uint16_t* numbers,
                                           std::span<const uint64_t> ids, std::byte* rows,
                                           RowStatus* statuses) {
    const size_t count = ids.size();
    const uint64_t seed = tables[numbers[0]].seed;
    for (size_t i = 0; i < count; ++i) keys_[i] = IndexKey(ids[i], seed);
    for (size_t i = 0; i < count; ++i) buckets_[i] = &tables[numbers[i]].BucketOf(keys_[i]);

    size_t doubts = 0;
    const std::byte* fetched_rows = rows;
    const auto fetch_slot = [&](size_t i) __attribute__((always_inline)) {
      const size_t bytes = RowBytes(tables[numbers[i]]);
      slots_[i] = FetchSlot(*buckets_[i], keys_[i], bytes);
      // The row's place in the reply is as cold as the slot.
      PrefetchRow(std::exchange(fetched_rows, fetched_rows + bytes), bytes);
    };
    const auto deliver = [&](size_t i) __attribute__((always_inline)) {
      const TableView& table = tables[numbers[i]];
      if (slots_[i] != nullptr && IdIn(slots_[i]) == ids[i]) [[likely]] {
        CopyRow(rows, RowIn(slots_[i]), RowBytes(table));
      } else {
        doubts_[doubts++] = {i, rows};
        Prefetch(&table.BucketOf(keys_[i], buckets_[i]->full() ? 1 : 0));
      }
      rows += RowBytes(table);
    };
    for (size_t i = 0; i < std::min(count, kBucketsAhead); ++i) FetchBucket(i);
    for (size_t i = 0; i < std::min(count, kSlotsAhead); ++i) {
      if (i + kBucketsAhead < count) FetchBucket(i + kBucketsAhead);
      fetch_slot(i);
    }
    size_t i = 0;
    for (; i + kSlotsAhead + kBucketsAhead < count; ++i) {  // The pipeline is full.
      FetchBucket(i + kSlotsAhead + kBucketsAhead);
      fetch_slot(i + kSlotsAhead);
      deliver(i);
    }
    for (; i < count; ++i) {
      if (i + kSlotsAhead < count) fetch_slot(i + kSlotsAhead);
      deliver(i);
    }
    std::fill_n(statuses, count, RowStatus::kFound);
    Settle({doubts_.data(), doubts}, tables, numbers, ids, statuses);
    return rows;
  }

 private:
  struct Doubt {
    size_t position;
    std::byte* row;
  };

  static size_t RowBytes(const TableView& table) {
    return kRowBytes == kAnyRowBytes ? table.row_bytes : kRowBytes;
  }

  [[gnu::always_inline]] void FetchBucket(size_t i) const { Prefetch<Cache::kFirst>(buckets_[i]); }

  [[gnu::always_inline]] static const std::byte* FetchSlot(const Bucket& bucket, uint64_t key,
                                                           size_t row_bytes) {
    const uint16_t tag = TagOf(key);
    const std::byte* slot =
        bucket.FirstSlot(kLoop == GatherLoop::kPortable ? bucket.PortableMatches(tag) : bucket.Matches(tag));
    PrefetchSlot<Cache::kFirst>(slot != nullptr ? slot : reinterpret_cast<const std::byte*>(&bucket),
                                row_bytes);
    return slot;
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
  [[gnu::always_inline]] void Settle(std::span<const Doubt> doubts, const TableView* tables,
                                     const uint16_t* numbers, std::span<const uint64_t> ids,
                                     RowStatus* statuses) const {
    for (const auto& [i, row] : doubts) {
      const TableView& table = tables[numbers[i]];
      FetchSlot(table.BucketOf(keys_[i], buckets_[i]->full() ? 1 : 0), keys_[i], RowBytes(table));
    }
    for (const auto& [i, row] : doubts) {
      const TableView& table = tables[numbers[i]];
      if (const std::byte* slot = table.Locate(ids[i], keys_[i]).slot()) {
        CopyRow(row, RowIn(slot), RowBytes(table));
      } else {
        std::memset(row, 0, RowBytes(table));
        statuses[i] = RowStatus::kMissing;
      }
    }
  }

  std::array<uint64_t, kWindowIds> keys_;
  std::array<const Bucket*, kWindowIds> buckets_;
  std::array<const std::byte*, kWindowIds> slots_;
  std::array<Doubt, kWindowIds> doubts_;
};

template <GatherLoop kLoop, size_t kRowBytes>
[[gnu::always_inline]] inline void GatherAll(const TableView* tables, std::span<const CallSection> sections,
                                             std::span<const uint64_t> ids, std::byte* rows,
                                             RowStatus* statuses) {
  for (const CallSection& section : sections) Prefetch<Cache::kFirst>(tables[section.table].directory);
  TableNumbers numbers(sections);
  Window<kLoop, kRowBytes> window;
  for (size_t start = 0; start < ids.size(); start += kWindowIds) {
    const size_t count = std::min(kWindowIds, ids.size() - start);
    rows = window.Gather(tables, numbers.Next(count), ids.subspan(start, count), rows, statuses + start);
  }
}

template <GatherLoop kLoop, size_t kRowBytes, class... Arguments>
[[gnu::flatten]] void Baseline(Arguments... arguments) {
  GatherAll<kLoop, kRowBytes>(arguments...);
}

#ifdef __x86_64__
template <size_t kRowBytes, class... Arguments>
[[gnu::flatten, gnu::target("avx2,bmi,bmi2")]] void WithAvx2(Arguments... arguments) {
  GatherAll<GatherLoop::kAvx2, kRowBytes>(arguments...);
}

template <size_t kRowBytes, class... Arguments>
[[gnu::flatten, gnu::target("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2")]] void WithAvx512(
    Arguments... arguments) {
  GatherAll<GatherLoop::kAvx512, kRowBytes>(arguments...);
}
#endif

template <size_t kRowBytes>
GatherFunction ForLoop([[maybe_unused]] GatherLoop loop) {
#ifdef __x86_64__
  if (loop == GatherLoop::kAvx512) return WithAvx512<kRowBytes>;
  if (loop == GatherLoop::kAvx2) return WithAvx2<kRowBytes>;
  if (loop == GatherLoop::kSse2) return Baseline<GatherLoop::kSse2, kRowBytes>;
#endif
  return Baseline<GatherLoop::kPortable, kRowBytes>;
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

GatherFunction ChooseGather(std::span<const TableView> tables, GatherLoop loop) {
  const auto all_have = [&](size_t row_bytes) {
    return std::ranges::all_of(tables, [&](const TableView& table) { return table.row_bytes == row_bytes; });
  };
  if (all_have(32)) return ForLoop<32>(loop);
  if (all_have(64)) return ForLoop<64>(loop);
  if (all_have(128)) return ForLoop<128>(loop);
  if (all_have(256)) return ForLoop<256>(loop);
  return ForLoop<kAnyRowBytes>(loop);
}

}  // namespace sheaf
