// Other ways to order the gather's work, for tables of 64 B rows without overlays, and versions with a part
// left out, which show what that part costs. It needs AVX-512. Usage: pipelines kestrel|flat
#include <immintrin.h>

#include <array>
#include <cstring>

#include "paired.h"
#include "store/snapshot.h"

namespace sheaf::layout {
namespace {

constexpr size_t kRowBytes = 64;
constexpr size_t kMaxIds = 1024;
constexpr size_t kAhead = 64;
constexpr size_t kLanes = 8;

template <class T>
using PerId = std::array<T, kMaxIds + kAhead + 2 * kLanes>;

[[gnu::always_inline]] inline void NumberTables(const TableView* tables, const Call& call,
                                                uint16_t* numbers) {
  for (const CallSection& section : call.sections) {
    Prefetch(&tables[section.table]);
    for (size_t i = 0; i < section.count; i += kLanes) std::fill_n(numbers + i, kLanes, section.table);
    numbers += section.count;
  }
}

[[gnu::always_inline]] inline uint64_t Hash(const TableView& table, uint64_t id) {
  Prefetch(table.flat.hash.pilots + table.flat.hash.Bucket(KeyOf(id)));
  return KeyOf(id);
}

[[gnu::always_inline]] inline RowStatus Deliver(uint64_t id, const std::byte* slot, std::byte* out) {
  if (const std::byte* row = RowIn(slot, id)) [[likely]] {
    std::memcpy(out, row, kRowBytes);
    return RowStatus::kFound;
  }
  std::memset(out, 0, kRowBytes);
  return RowStatus::kMissing;
}

// Every address first, then bursts of nothing but prefetches, so that many page walks start together.
template <size_t kBurst>
void InBursts(const TableView* tables, const Call& call, std::byte* rows, RowStatus* statuses) {
  const size_t count = call.ids.size();
  PerId<uint16_t> numbers;
  PerId<uint64_t> keys;
  PerId<const std::byte*> slots;
  NumberTables(tables, call, numbers.data());
  for (size_t i = 0; i < count; ++i) keys[i] = Hash(tables[numbers[i]], call.ids[i]);
  for (size_t i = 0; i < count; ++i) slots[i] = tables[numbers[i]].flat.SlotOf(keys[i], kRowBytes);
  for (size_t fetched = 0, done = 0; done < count;) {
    const size_t end = std::min(count, done + kBurst);
    for (; fetched < std::min(count, end + kAhead); ++fetched) PrefetchSlot(slots[fetched], kRowBytes);
    for (; done < end; ++done) statuses[done] = Deliver(call.ids[done], slots[done], rows + done * kRowBytes);
  }
}

enum class Part : uint8_t { kNothing, kSlotMisses, kDelivery, kDeliveryAndSecondLine };

// The rolling pipeline with no prefetch of the reply. Leaving out a part gives wrong answers.
template <Part kWithout>
void Rolling(const TableView* tables, const Call& call, std::byte* rows, RowStatus* statuses) {
  const size_t count = call.ids.size();
  PerId<uint16_t> numbers;
  PerId<uint64_t> keys;
  PerId<const std::byte*> slots;
  NumberTables(tables, call, numbers.data());
  const auto hash = [&](size_t i) __attribute__((always_inline)) {
    if (i < count) keys[i] = Hash(tables[numbers[i]], call.ids[i]);
  };
  const auto locate = [&](size_t i) __attribute__((always_inline)) {
    hash(i + kAhead);
    if (i >= count) return;
    const FlatView& flat = tables[numbers[i]].flat;
    slots[i] = kWithout == Part::kSlotMisses ? flat.slots + flat.hash.Slot(keys[i]) % 2 * (kRowBytes + 8)
                                             : flat.SlotOf(keys[i], kRowBytes);
    kWithout == Part::kDeliveryAndSecondLine ? Prefetch(slots[i]) : PrefetchSlot(slots[i], kRowBytes);
  };
  for (size_t i = 0; i < std::min(count, kAhead); ++i) hash(i);
  for (size_t i = 0; i < std::min(count, kAhead); ++i) locate(i);
  for (size_t i = 0; i < count; ++i) {
    locate(i + kAhead);
    if (kWithout == Part::kNothing || kWithout == Part::kSlotMisses) {
      const uint64_t id = kWithout == Part::kNothing ? call.ids[i] : Load<uint64_t>(slots[i]);
      statuses[i] = Deliver(id, slots[i], rows + i * kRowBytes);
    }
  }
}

#pragma GCC push_options
#pragma GCC target("avx512f,avx512dq")

using Lanes [[gnu::vector_size(kLanes * sizeof(uint64_t)), gnu::aligned(8), gnu::may_alias]] = uint64_t;

[[gnu::always_inline]] inline Lanes& At(PerId<uint64_t>& values, size_t i) {
  return *reinterpret_cast<Lanes*>(&values[i]);
}

[[gnu::always_inline]] inline Lanes ReduceLanes(Lanes bits, Lanes size) {
  return Lanes(_mm512_mul_epu32(__m512i(bits), __m512i(size))) >> 32;
}

// KeyOf and PerfectHash::Function, written again for eight IDs at once.
void Vectorised(const TableView* tables, const Call& call, std::byte* rows, RowStatus* statuses) {
  const size_t count = call.ids.size();
  PerId<uint64_t> keys, pilots, slots, multipliers, slot_counts;
  for (const CallSection& section : call.sections) Prefetch(&tables[section.table]);
  for (size_t end = 0; const CallSection& section : call.sections) {
    const FlatView& flat = tables[section.table].flat;
    for (size_t i = std::exchange(end, end + section.count); i < end; i += kLanes) {
      const auto present = static_cast<__mmask8>((1U << std::min(kLanes, end - i)) - 1);
      Lanes key = Lanes(_mm512_maskz_loadu_epi64(present, &call.ids[i])) ^ 0x5bd1e9955bd1e995;
      for (int round = 0; round < 2; ++round) key = (key ^ key >> 32) * 0xd6e8feb86659fd93;
      At(keys, i) = key ^= key >> 32;
      At(pilots, i) =
          ReduceLanes(key, Lanes{} + flat.hash.buckets) + reinterpret_cast<uintptr_t>(flat.hash.pilots);
      At(slots, i) = Lanes{} + reinterpret_cast<uintptr_t>(flat.slots);
      At(multipliers, i) = Lanes{} + flat.hash.multiplier;
      At(slot_counts, i) = Lanes{} + flat.hash.slots;
    }
  }
  At(pilots, count) = Lanes{} + pilots[0];
  size_t hashed = 0;
  size_t located = 0;
  size_t fetched = 0;
  for (size_t done = 0; done < count;) {
    for (; hashed < std::min(count, done + 2 * kAhead); hashed += kLanes) {
      for (size_t lane = 0; lane < kLanes; ++lane) Prefetch(reinterpret_cast<void*>(pilots[hashed + lane]));
    }
    for (; located < std::min(count, done + kAhead + 2 * kLanes); located += kLanes) {
      uint64_t bytes = 0;
      for (size_t lane = 0; lane < kLanes; ++lane) {
        bytes |= uint64_t{*reinterpret_cast<const uint8_t*>(pilots[located + lane])} << 8 * lane;
      }
      const auto pilot = Lanes(_mm512_cvtepu8_epi64(_mm_cvtsi64_si128(static_cast<int64_t>(bytes))));
      const Lanes mixed = (At(keys, located) ^ pilot * 0x9e3779b97f4a7c15) * At(multipliers, located);
      At(slots, located) += ReduceLanes(mixed >> 32, At(slot_counts, located)) * (kRowBytes + 8);
    }
    for (const size_t end = std::min(count, done + kLanes); done < end; ++done) {
      for (; fetched < std::min(count, done + kAhead); ++fetched) {
        PrefetchSlot(reinterpret_cast<const std::byte*>(slots[fetched]), kRowBytes);
        Prefetch(rows + fetched * kRowBytes);
      }
      statuses[done] =
          Deliver(call.ids[done], reinterpret_cast<const std::byte*>(slots[done]), rows + done * kRowBytes);
    }
  }
}

#pragma GCC pop_options

void Run(std::string_view name) {
  const Workload workload = MakeWorkload(name, kRowBytes);
  std::array<CopyHandle, kShards> copies;
  std::array<std::vector<TableView>, kShards> views;
  ForEachShard([&](uint32_t shard) {
    copies[shard] = CopyAfter(workload, 0);
    for (const auto& snapshot : copies[shard]->snapshots()) views[shard].push_back(snapshot->view());
  });
  std::vector<Contender> contenders;
  const auto add = [&](const char* label, auto gather) {
    contenders.push_back({label, [&views, gather](const Call& call, auto* rows, auto* statuses) {
                            gather(views[call.shard].data(), call, rows, statuses);
                          }});
  };
  add("rolling, the reply not prefetched", Rolling<Part::kNothing>);
  add("src/store",
      [gather = ChooseGather(views[0])](auto* tables, const Call& call, auto* rows, auto* statuses) {
        gather(tables, call.sections, call.ids, rows, statuses);
      });
  add("AVX-512", Vectorised);
  add("bursts of 16", InBursts<16>);
  add("one burst", InBursts<kMaxIds>);

  const Trace sample(workload, kShards, 333, 33'300);
  for (const Call& call : sample.calls()) {
    std::vector<std::vector<std::byte>> replies(contenders.size(),
                                                std::vector<std::byte>(333 * (kRowBytes + 1)));
    for (size_t i = 0; i < contenders.size(); ++i) {
      contenders[i].gather(call, replies[i].data(),
                           reinterpret_cast<RowStatus*>(&replies[i][333 * kRowBytes]));
      SHEAF_CHECK(replies[i] == replies[0]);
    }
  }
  add("rolling, every slot cached", Rolling<Part::kSlotMisses>);
  add("rolling, nothing delivered", Rolling<Part::kDelivery>);
  add("the same, one line a slot", Rolling<Part::kDeliveryAndSecondLine>);
  for (const size_t call_ids : {50, 800}) Compare(contenders, workload, call_ids);
}

}  // namespace
}  // namespace sheaf::layout

int main(int argc, char** argv) { return sheaf::layout::Main(argc, argv, sheaf::layout::Run); }
