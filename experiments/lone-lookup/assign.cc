// Ways to drop a table's repeated IDs and give the rest places in calls. g++ -O3 -std=c++20
#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <random>
#include <utility>
#include <vector>
using u64 = uint64_t;
using u32 = uint32_t;
constexpr u32 kIds = 145, kWidth = 10;
constexpr u64 kStep = (1ULL << 32) + 64;
u64 refs[kIds], cursors[kWidth + 1];
uint16_t seen[1024], firsts[kIds], repeats[kIds], targets[kIds];
u32 Shard(u64 key) { return (key >> 32) * kWidth >> 32; }
[[gnu::noinline]] void Branch(const u64* keys, u64 m) {
  for (u32 i = 0; i < kIds; ++i) {
    const u32 e = std::exchange(seen[keys[i] * m >> 54], i);
    if ((e < i) & (keys[std::min(e, i)] == keys[i])) {
      refs[i] = refs[e];
      continue;
    }
    u64& c = cursors[Shard(keys[i])];
    refs[i] = std::exchange(c, c + kStep);
  }
}
[[gnu::noinline]] void OnePass(const u64* keys, u64 m) {
  for (u32 i = 0; i < kIds; ++i) {
    const u32 e = std::min<u32>(std::exchange(seen[keys[i] * m >> 54], i), i);
    const u32 d = (i - e) & -u32(keys[e] == keys[i]);
    u64& c = cursors[Shard(keys[i])];
    refs[i] = c;
    refs[i] = refs[i - d];
    c += kStep & -u64(d == 0);
  }
}
[[gnu::noinline]] void ThreePasses(const u64* keys, u64 m) {
  for (u32 i = 0; i < kIds; ++i) {
    const u32 e = std::min<u32>(std::exchange(seen[keys[i] * m >> 54], i), i);
    firsts[i] = (i - e) & -u32(keys[e] == keys[i]);
  }
  for (u32 i = 0; i < kIds; ++i) {
    u64& c = cursors[Shard(keys[i])];
    refs[i] = std::exchange(c, c + (kStep & -u64(firsts[i] == 0)));
  }
  for (u32 i = 0; i < kIds; ++i) refs[i] = refs[i - firsts[i]];
}
// Each address is worked out some steps before the store to it.
template <u32 kAhead>
[[gnu::noinline]] void Ahead(const u64* keys, u64 m) {
  for (u32 i = 0; i + kAhead <= kIds; i += kAhead) {
    u64 slot[kAhead];
    for (u32 j = 0; j < kAhead; ++j) {
      slot[j] = keys[i + j] * m >> 54;
      asm volatile("" : "+r"(slot[j]));
    }
    for (u32 j = 0; j < kAhead; ++j) firsts[i + j] = std::exchange(seen[slot[j]], i + j);
  }
  for (u32 i = 0; i < kIds; ++i) {
    const u32 e = std::min<u32>(firsts[i], i);
    firsts[i] = (i - e) & -u32(keys[e] == keys[i]);
  }
  for (u32 i = 0; i + kAhead <= kIds; i += kAhead) {
    u64 shard[kAhead];
    for (u32 j = 0; j < kAhead; ++j) {
      shard[j] = Shard(keys[i + j]);
      asm volatile("" : "+r"(shard[j]));
    }
    for (u32 j = 0; j < kAhead; ++j) {
      u64& c = cursors[shard[j]];
      refs[i + j] = std::exchange(c, c + (kStep & -u64(firsts[i + j] == 0)));
    }
  }
  for (u32 i = 0; i < kIds; ++i) refs[i] = refs[i - firsts[i]];
}
int main() {
  std::mt19937_64 random(1);
  for (const int percent : {3, 45}) {
    std::vector<u64> keys(kIds * 600);
    for (size_t i = 0; i < keys.size(); ++i)
      keys[i] = i % kIds && int(random() % 100) < percent ? keys[i - 1 - random() % (i % kIds)] : random();
    for (const auto& [name, run] : {std::pair("branch", &Branch),
                                    {"one pass", &OnePass},
                                    {"three passes", &ThreePasses},
                                    {"ahead 4", &Ahead<4>},
                                    {"ahead 8", &Ahead<8>}}) {
      double best = 1e9;
      for (int round = 0; round < 50; ++round) {
        const auto start = std::chrono::steady_clock::now();
        for (size_t i = 0; i < keys.size(); i += kIds) run(&keys[i], random() | 1);
        best = std::min(best, double((std::chrono::steady_clock::now() - start).count()) / keys.size());
      }
      printf("%d%% repeats, %s: %.2f ns an ID\n", percent, name, best);
    }
  }
}
