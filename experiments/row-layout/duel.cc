// Times the gather of two checkouts on the same tables, at each pace, in turns. duel.sh builds it.
//   duel THREADS SHARDS ROUNDS SHAPE...
// A shape is ROW_BYTES[-ROW_BYTES]:IDS:TRAFFIC_KIB[:PERCENT_ABSENT]. The tables are those of one of kestrel's
// dense shards, and as many bytes. A call goes to any shard, after that much other memory has been read. With
// none, the call has just been made once, so only the instructions count. Prints the median ns for an ID.
#include <barrier>
#include <cmath>
#include <cstdio>
#include <thread>

#include "model/shard_call.h"
#include "store/snapshot_editor.h"

using namespace sheaf;
// Both take TableViews, and each pace's burst and lag. 128 more in a new one's burst makes it even.
#define SIDE(name)                                                                           \
  void* name##Make(const void* views, size_t count, int loop);                               \
  bool name##Gather(void* gatherer, const void* sections, size_t count, const uint64_t* ids, \
                    size_t id_count, std::byte* rows, void* statuses, uint8_t burst, uint8_t lag)
SIDE(Old);
SIDE(New);
SIDE(OldNarrow);
SIDE(NewNarrow);

struct Side {
  const char* name;
  decltype(OldMake)* make;
  decltype(OldGather)* gather;
  int loop;
  std::vector<std::array<uint8_t, 2>> paces;
};
const std::vector<std::array<uint8_t, 2>> kOld = {{0, 32}, {4, 8}, {8, 16}, {16, 32}};
const std::vector<std::array<uint8_t, 2>> kNew = {{4, 8}, {8, 16}, {16, 32}, {64, 64}, {128 + 8, 16}};
std::vector<Side> kSides = {{"old", OldMake, OldGather, 3, kOld},
                            {"new", NewMake, NewGather, 3, kNew},
                            {"old AVX2", OldNarrowMake, OldNarrowGather, 2, kOld},
                            {"new AVX2", NewNarrowMake, NewNarrowGather, 2, kNew}};

struct Shard {
  std::vector<Snapshot::Handle> snapshots;
  std::vector<uint32_t> rows, draws;
  std::vector<void*> gatherers;

  Shard() = default;
  Shard(uint32_t least, uint32_t most) {
    auto heap = std::make_shared<PageHeap>(0, 77);
    std::vector<TableView> views;
    Crew crew(1);
    uint32_t bytes = least;
    for (auto [count, all, ids] : {std::array<uint32_t, 3>{10, 45'000, 15}, {15, 9'700, 14}, {10, 450, 4}}) {
      for (; count-- > 0; bytes = 2 * bytes > most ? least : 2 * bytes) {
        draws.insert(draws.end(), ids, rows.size());
        const uint32_t size = rows.emplace_back(all * 64 / std::max(bytes, 64U));
        PageHeap::Block block = *heap->Allocate(size * SlotBytes(bytes));
        std::vector<std::byte> row(bytes);
        for (uint64_t i = 0; i < size; ++i) {
          const uint64_t id = Mix(i * 1'000'003 % size);
          Store(row.data(), id), FillSlot(block.data() + i * SlotBytes(bytes), id, row);
        }
        snapshots.push_back((*SnapshotEditor::Adopt(*heap, bytes, std::move(block), size, crew)).Finish());
        views.push_back(snapshots.back()->view());
      }
    }
    for (const Side& side : kSides) gatherers.push_back(side.make(views.data(), views.size(), side.loop));
  }
};

void Run(size_t threads, size_t shard_count, size_t rounds, const char* shape) {
  uint32_t least, most, count, traffic, lacking = 2;
  if (sscanf(shape, "%u-%u:%u:%u:%u", &least, &most, &count, &traffic, &lacking) < 4)
    sscanf(shape, "%u:%u:%u:%u", &least, &count, &traffic, &lacking), most = least;
  traffic <<= 10;
  std::vector<std::pair<size_t, std::array<uint8_t, 2>>> variants;
  for (size_t side = 0; side < kSides.size(); ++side)
    for (const auto pace : kSides[side].paces) variants.emplace_back(side, pace);
  std::vector<Shard> shards(shard_count);
  std::vector times(threads, std::vector<std::vector<float>>(variants.size()));
  std::barrier ready(threads);
  std::vector<std::jthread> all;
  for (size_t t = 0; t < threads; ++t)
    all.emplace_back([&, t] {
      for (size_t s = t; s < shards.size(); s += threads) shards[s] = Shard(least, most);
      const std::vector<char> other(traffic * 8 + 1, 1);
      Buffer out(count * (most + 1));
      Random random(t);
      std::vector<uint64_t> ids;
      std::vector<bool> absent;
      ready.arrive_and_wait();
      for (size_t call = 0; call < rounds * variants.size(); ++call) {
        const Shard& shard = shards[random.Below(shards.size())];
        for (size_t at = 0; at < traffic; at += 64)
          std::ignore = *(volatile char*)&other[call % 8 * traffic + at];
        std::array<CallSection, 35> sections{};
        for (size_t i = 0; i < count; ++i) ++sections[shard.draws[random.Below(shard.draws.size())]].count;
        ids.clear(), absent.clear();
        for (uint32_t number = 0; auto& section : sections) {
          const double top = std::pow(shard.rows[section.table = number++], 0.2) - 1;
          for (uint32_t i = 0; i < section.count; ++i) {
            const double root = 1 + random.Fraction() * top;
            absent.push_back(random.Below(100) < lacking);
            ids.push_back(absent.back() ? random.Next()
                                        : Mix((uint64_t)(root * root * root * root * root - 1)));
          }
        }
        const std::span used(sections.begin(), std::ranges::remove(sections, 0, &CallSection::count).begin());
        const size_t variant = random.Below(variants.size());
        const auto [side, pace] = variants[variant];
        auto* statuses = out.as<RowStatus>(count * most);
        const auto gather = [&] {
          SHEAF_CHECK(kSides[side].gather(shard.gatherers[side], used.data(), used.size(), ids.data(), count,
                                          out.data(), statuses, pace[0], pace[1]));
        };
        if (traffic == 0) gather();
        const Time began = Now();
        gather();
        times[t][variant].push_back(Seconds(Now() - began) * 1e9 / count);
        size_t i = 0, at = 0;
        for (const auto [table, some] : used) {
          for (const size_t end = i + some; i < end; ++i, at += shard.snapshots[table]->row_bytes()) {
            SHEAF_CHECK(statuses[i] == (absent[i] ? RowStatus::kMissing : RowStatus::kFound));
            SHEAF_CHECK(Load<uint64_t>(out.data() + at) == (absent[i] ? 0 : ids[i]));
          }
        }
      }
    });
  all.clear();
  printf("%-16s", shape);
  for (size_t variant = 0; variant < variants.size(); ++variant) {
    std::vector<float> sorted;
    for (auto& of : times) sorted.insert(sorted.end(), of[variant].begin(), of[variant].end());
    std::ranges::sort(sorted);
    const bool starts = variant == 0 || variants[variant - 1].first != variants[variant].first;
    printf(getenv("STEPS") ? "%s %.0f" : "%s %.1f", starts ? " |" : "", sorted[sorted.size() / 2]);
  }
  puts(""), fflush(stdout);
}

int main(int count, char** words) {
  if (!__builtin_cpu_supports("avx512bw") || getenv("NARROW"))
    kSides.erase(kSides.begin(), kSides.begin() + 2);
  else if (getenv("WIDE"))
    kSides.resize(2);
  // For steps.patch, which takes its variant from a pace's low bits.
  for (Side& side : kSides) {
    if (!getenv("STEPS") || side.name[0] != 'n') continue;
    for (const auto [burst, lag] : std::exchange(side.paces, {})) {
      for (int knob = 0; knob < 7; ++knob)
        side.paces.push_back({uint8_t(burst + (knob >> 1 & 1)), uint8_t(lag + (knob & 1) + (knob >> 2) * 2)});
    }
  }
  for (const Side& side : kSides) {
    printf("| %s:", side.name);
    for (const auto [burst, lag] : side.paces) printf(" %d/%d", burst, lag);
  }
  puts("");
  for (int i = 4; i < count; ++i) Run(atoi(words[1]), atoi(words[2]), atoi(words[3]), words[i]);
}
