// What could each layout of rows gain? Each is reduced to its memory accesses, the comparison of the ID, the
// copy and the CRC. The memory holds no real table, so these are bounds. "product" is the real gather.
// Build it in a checkout of f33c41fc:
//   g++ -O3 -march=native -mprefer-vector-width=512 -std=c++20 -DROW=64 -Isrc -Iinclude
//   experiments/row-layout/bounds.cc \
//       build/release/src/{store/libsheaf_store,model/libsheaf_model,base/libsheaf_base}.a -o bounds
//   ./bounds THREADS SHARDS TRAFFIC_KIB ROUNDS
#include <immintrin.h>
#include <sys/mman.h>
#include <x86intrin.h>

#include <barrier>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <thread>

#include "store/copy.h"
#include "store/snapshot_editor.h"

using namespace sheaf;
constexpr size_t kRow = ROW, kIds = 400, kShrink = kRow > 64 ? kRow / 64 : 1;

struct Table {
  uint32_t rows, ids;
  char *slots, *index;
};
struct Shard {
  std::vector<Table> tables;
  std::vector<uint32_t> draws;  // Each table's number, as often as a call has IDs of it on average.
  std::vector<Snapshot::Handle> snapshots;
  std::unique_ptr<Gatherer> gatherer;
};
using Sections = std::span<const CallSection>;

char* Map(size_t size) {
  char* p = (char*)mmap(nullptr, size + (4 << 20), 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  p += -(uintptr_t)p % (2 << 20);
  madvise(p, size + (2 << 20), MADV_HUGEPAGE);
  return (char*)memset(p, 0, size);
}

Shard MakeShard() {
  Shard shard;
  auto heap = std::make_shared<PageHeap>(0, 77);
  auto& snapshots = shard.snapshots;
  Crew crew(1);
  char* next = Map(610'000 / kShrink * (kRow + 36) + (1 << 20));
  for (auto [count, rows, ids] : {std::array<uint32_t, 3>{10, 45'000, 15}, {15, 9'700, 14}, {10, 450, 4}}) {
    for (rows /= kShrink; count-- > 0;) {
      shard.draws.insert(shard.draws.end(), ids, shard.tables.size());
      char* const slots = std::exchange(next, next + RoundUp(rows * (kRow + 14), 4096));
      shard.tables.push_back({rows, ids, slots, std::exchange(next, next + RoundUp(rows * 18, 4096))});
      PageHeap::Block block = *heap->Allocate(rows * SlotBytes(kRow));
      std::array<std::byte, kRow> row{};
      std::vector<uint64_t> all(rows);
      for (uint32_t rank = 0; rank < rows; ++rank) all[rank] = Mix(rank);
      std::ranges::sort(all);
      for (uint32_t i = 0; i < rows; ++i) FillSlot(block.data() + i * SlotBytes(kRow), all[i], row);
      snapshots.push_back((*SnapshotEditor::Adopt(*heap, kRow, std::move(block), rows, crew)).Finish());
    }
  }
  std::vector<TableView> views;
  for (const auto& snapshot : snapshots) views.push_back(snapshot->view());
  shard.gatherer = std::make_unique<Gatherer>(views);
  return shard;
}

// Where a row's ID and check are: round it, at the end of its 4 KiB, in another array, or in the index.
enum Meta { kRound, kInPage, kApart, kInIndex, kNowhere };
thread_local volatile uint64_t sink;

// kTenths: of a byte of index for each row.
template <Meta kMeta, int kTenths, int kAhead, size_t kLot = 16, bool kChecks = true>
[[gnu::noinline]] void Mock(const Shard& shard, Sections sections, const uint64_t* ids, char* out) {
  constexpr size_t kPerPage = 4096 / (kRow + 12);
  const char *index[kIds + 2 * kAhead + 16], *row[kIds + 2 * kAhead + 16], *meta[kIds + 2 * kAhead + 16];
  uint64_t keys[kIds + 16];
  for (size_t i = 0; i < kIds; ++i) keys[i] = Mix(ids[i] ^ 77);
  size_t first = 0;
  for (const auto [number, count] : sections) {
    const Table table = shard.tables[number];
    const uint32_t lines = table.rows * kTenths / 640;
    for (size_t from = first; from < first + count; from += 16)
      for (size_t i = from; i < from + 16; ++i) {
        const uint64_t slot = (keys[i] >> 32) * table.rows >> 32;
        index[i] = table.index + ((uint64_t)(uint32_t)keys[i] * lines >> 32) * 64;
        if (kMeta == kInPage) {
          const uint64_t page = slot * ((1UL << 32) / kPerPage + 1) >> 32, place = slot - page * kPerPage;
          row[i] = table.slots + page * 4096 + place * kRow;
          meta[i] = table.slots + page * 4096 + kPerPage * kRow + place * 12;
        } else {
          row[i] = table.slots + slot * (kMeta == kRound ? kRow + 12 : kRow) + (kMeta == kRound ? 12 : 0);
          if (kMeta == kApart) meta[i] = table.slots + table.rows * kRow + slot * 12;
        }
      }
    first += count;
  }
  uint64_t damage = 0;
  const auto find = [&](size_t i) __attribute__((always_inline)) {
    if (kTenths > 0) row[i] += *index[i];
    if (kMeta == kRound) _mm_prefetch(row[i] - 12, _MM_HINT_T0);
    for (size_t at = kMeta == kRound ? 52 : 0; at < kRow; at += 64) _mm_prefetch(row[i] + at, _MM_HINT_T0);
    if (kMeta == kRound) _mm_prefetch(row[i] + kRow - 1, _MM_HINT_T0);
    if (kMeta == kInPage || kMeta == kApart)
      _mm_prefetch(meta[i], _MM_HINT_T0), _mm_prefetch(meta[i] + 11, _MM_HINT_T0);
  };
  const auto deliver = [&](size_t i) __attribute__((always_inline)) {
    const char* from = row[i];
    const char* beside = kMeta == kRound     ? from - 12
                         : kMeta == kNowhere ? from
                         : kMeta == kInIndex ? index[i]
                                             : meta[i];
    memcpy(out + i * kRow, from, kRow);
    if (!kChecks) return;
    damage |= Load<uint64_t>((std::byte*)beside) ^ ids[i];
    damage |= RowCheck(ids[i], {(std::byte*)from, kRow}) ^ Load<uint32_t>((std::byte*)beside + 8);
  };
  for (size_t first = 0; first < kIds + 2 * kAhead; first += kLot) {
    const auto each = [&](size_t from, const auto& step) __attribute__((always_inline)) {
      if (from < kIds)
        for (size_t i = from; i < from + kLot; ++i) step(i);
    };
    if (kTenths > 0)
      each(first, [&](size_t i) {
        _mm_prefetch(index[i], _MM_HINT_T0);
        asm("");
      });
    each(first - kAhead, find), each(first - 2 * kAhead, deliver);
  }
  sink = damage;
}

// Computed places, kept through deltas. A bit for each place says whether the version has the row there. If
// not, as for kMoved percent of the lookups, a bucket of an index of the moved rows finds it. That index has
// a quarter of the rows at 40%, since the hottest move first.
template <int kMoved, int kAhead>
[[gnu::noinline]] void Overlaid(const Shard& shard, Sections sections, const uint64_t* ids, char* out) {
  const char *pilot[kIds + 16], *bit[kIds + 16], *bucket[kIds + 16], *row[kIds + 16];
  uint64_t keys[kIds + 16], damage = 0;
  for (size_t i = 0; i < kIds; ++i) keys[i] = Mix(ids[i] ^ 77);
  size_t first = 0;
  for (const auto [number, count] : sections) {
    const Table table = shard.tables[number];
    const uint32_t lines = table.rows * (kMoved < 50 ? 1 : 4) / 40;
    for (size_t from = first; from < first + count; from += 16)
      for (size_t i = from; i < from + 16; ++i) {
        const uint64_t slot = (keys[i] >> 32) * table.rows >> 32, low = (uint32_t)keys[i];
        pilot[i] = table.index + (low * (table.rows * 2 / 5) >> 32);
        bit[i] = table.index + table.rows * 2 / 5 + slot / 8;
        const uint64_t moved = -uint64_t{(keys[i] & 127) < kMoved * 128 / 100};
        bucket[i] = table.index + table.rows + ((low * lines >> 32) * 64 & moved);
        row[i] = table.slots + slot * (kRow + 12);
      }
    first += count;
  }
  for (size_t at = 0; at < kIds + 4 * kAhead; at += 16) {
    const auto each = [&](size_t from, const auto& step) __attribute__((always_inline)) {
      if (from < kIds)
        for (size_t i = from; i < from + 16; ++i) step(i);
    };
    each(at, [&](size_t i) {
      _mm_prefetch(pilot[i], _MM_HINT_T0);
      asm("");
    });
    each(at - kAhead, [&](size_t i) {
      _mm_prefetch(bit[i] += *pilot[i], _MM_HINT_T0);
      asm("");
    });
    each(at - 2 * kAhead, [&](size_t i) {
      _mm_prefetch(bucket[i] += *bit[i], _MM_HINT_T0);
      asm("");
    });
    each(at - 3 * kAhead, [&](size_t i) {
      PrefetchSlot<Cache::kFirst>((std::byte*)(row[i] += *bucket[i]), kRow);
      asm("");
    });
    each(at - 4 * kAhead, [&](size_t i) {
      memcpy(out + i * kRow, row[i] + 8, kRow);
      damage |= (IdIn((std::byte*)row[i]) ^ ids[i]) | IsSoundSlot((std::byte*)row[i], kRow);
    });
  }
  sink = damage;
}

template <Pace kPace>
void Product(const Shard& shard, Sections sections, const uint64_t* ids, char* out) {
  SHEAF_CHECK(
      shard.gatherer->Gather(sections, {ids, kIds}, (std::byte*)out, (RowStatus*)out + kIds * kRow, kPace));
}

constexpr int kD = kRow > 64 ? 16 : 32;
const std::vector<std::pair<const char*, void (*)(const Shard&, Sections, const uint64_t*, char*)>> kLayouts =
    {
        {"product, even", Product<Pace::kEven>},
        {"product, bursts of 16", Product<Pace::kBurstsOf16>},
        {"6.4 B index, packed slots", Mock<kRound, 64, kD>},
        {"  in bursts of 80", Mock<kRound, 64, 80, 80>},
        {"  unchecked", Mock<kRound, 64, kD, 16, false>},
        {"6.4 B index, aligned, IDs in the page", Mock<kInPage, 64, kD>},
        {"6.4 B index, aligned, IDs apart", Mock<kApart, 64, kD>},
        {"18 B index with IDs and checks, aligned", Mock<kInIndex, 180, kD>},
        {"0.4 B hash, packed slots", Mock<kRound, 4, kD>},
        {"0.4 B hash, aligned, IDs in the page", Mock<kInPage, 4, kD>},
        {"0.4 B hash, aligned, IDs apart", Mock<kApart, 4, kD>},
        {"0.4 B hash and an overlay, none moved", Overlaid<0, kD>},
        {"  40% of lookups moved", Overlaid<40, kD>},
        {"  90% moved", Overlaid<90, kD>},
        {"no index, packed slots", Mock<kRound, 0, kD>},
        {"no index, aligned, no ID or check", Mock<kNowhere, 0, kD, 16, false>},
};

int main(int, char** words) {
  const size_t threads = atoi(words[1]), traffic = atoi(words[3]) << 10, rounds = atoi(words[4]);
  std::vector<Shard> shards(atoi(words[2]));
  std::vector<std::vector<std::vector<float>>> times(threads,
                                                     std::vector<std::vector<float>>(kLayouts.size()));
  std::barrier together(threads);
  std::vector<std::jthread> all;
  for (size_t t = 0; t < threads; ++t)
    all.emplace_back([&, t] {
      for (size_t s = t; s < shards.size(); s += threads) shards[s] = MakeShard();
      const char* other = Map(traffic * 8 + 64);
      char* out = Map(kIds * (kRow + 1));
      Random random(t);
      for (size_t turn = 0; turn < rounds * kLayouts.size(); ++turn) {
        together.arrive_and_wait();
        const size_t layout = turn % kLayouts.size(), calls = 450 / threads + 50;
        for (size_t call = 0; call < calls; ++call) {
          const Shard& shard = shards[random.Below(shards.size())];
          for (size_t at = 0; at < traffic; at += 64) sink = other[call % 8 * traffic + at];
          uint64_t ids[kIds], *id = ids;
          std::array<CallSection, 35> sections{};
          for (size_t i = 0; i < kIds; ++i) ++sections[shard.draws[random.Below(kIds)]].count;
          for (uint32_t number = 0; auto& section : sections) {
            const double top = std::pow(shard.tables[section.table = number++].rows, 0.2) - 1;
            for (uint32_t i = 0; i < section.count; ++i) {
              const double root = 1 + random.Fraction() * top;
              *id++ = random.Below(50) == 0 ? random.Next()
                                            : Mix((uint64_t)(root * root * root * root * root - 1));
            }
          }
          const Sections used(sections.begin(),
                              std::ranges::remove(sections, 0, &CallSection::count).begin());
          if (traffic == 0)
            kLayouts[layout].second(shard, used, ids, out);  // Then only the instructions count.
          const Time began = Now();
          kLayouts[layout].second(shard, used, ids, out);
          if (call > calls / 3) times[t][layout].push_back(Seconds(Now() - began) * 1e9 / kIds);
        }
      }
    });
  all.clear();
  for (size_t layout = 0; layout < kLayouts.size(); ++layout) {
    std::vector<float> sorted;
    for (auto& of : times) sorted.insert(sorted.end(), of[layout].begin(), of[layout].end());
    std::ranges::sort(sorted);
    printf("%-46s %5.1f (%.1f-%.1f)\n", kLayouts[layout].first, sorted[sorted.size() / 2],
           sorted[sorted.size() / 4], sorted[sorted.size() * 3 / 4]);
  }
}
