// The least that a gather can cost: only its memory accesses, with every address known beforehand, for
// several sizes of index. 90 shards of `kestrel` take turns, and other traffic empties the caches in between.
//
//   g++ -std=c++20 -O3 -march=native floor.cc -o floor && ./floor
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

namespace {

constexpr int kIds = 400;
constexpr int kAhead = 64;
constexpr size_t kShards = 90;
constexpr size_t kShardBytes = size_t{56} << 20;
constexpr size_t kIndexBytes = size_t{12} << 20;
constexpr size_t kTrafficBytes = size_t{512} << 10;
constexpr std::array<std::array<size_t, 3>, 3> kShapes = {{{10, 45'000, 15}, {15, 9'700, 14}, {10, 450, 4}}};

struct Variant {
  const char* name;
  double index_bytes;  // For each row. 0: no index. Below 0: the bucket is in its row's 4 KB page.
  size_t stride;
  std::vector<double> times;
};

alignas(64) char reply[kIds * 64];
std::array<const char*, kIds> buckets;
std::array<const char*, kIds> slots;

[[gnu::noinline]] void Gather(bool indexed, size_t stride) {
  for (int i = -2 * kAhead; i < kIds; ++i) {
    if (indexed && i + 2 * kAhead < kIds) __builtin_prefetch(buckets[i + 2 * kAhead]);
    if (const int j = i + kAhead; j >= 0 && j < kIds) {
      if (indexed) slots[j] += *buckets[j];
      __builtin_prefetch(slots[j]);
      __builtin_prefetch(slots[j] + stride - 1);
    }
    if (i >= 0) std::memcpy(reply + i * 64, slots[i] + stride - 64, 64);
  }
}

}  // namespace

int main() {
  constexpr size_t kBytes = kShards * kShardBytes;
  auto* memory = static_cast<char*>(aligned_alloc(size_t{2} << 20, kBytes));
  madvise(memory, kBytes, MADV_HUGEPAGE);
  std::memset(memory, 0, kBytes);
  std::vector<Variant> variants = {{"17 B of index a row", 17, 72},
                                   {"17 B, rows in one line", 17, 64},
                                   {"11.6 B", 11.6, 72},
                                   {"7.1 B", 7.1, 72},
                                   {"5.2 B", 5.2, 72},
                                   {"0.4 B, a perfect hash", 0.4, 72},
                                   {"bucket in the row's page", -1, 72},
                                   {"no index", 0, 72}};
  std::mt19937_64 random(1);
  std::vector<char> traffic(kTrafficBytes);
  for (int round = 0; round < 3000; ++round) {
    for (Variant& variant : variants) {
      const char* from = memory + random() % (kBytes - kTrafficBytes);
      for (size_t at = 0; at < kTrafficBytes; at += 64) traffic[at] += from[at];
      const char* index = memory + random() % kShards * kShardBytes;
      const char* rows = index + kIndexBytes;
      int i = 0;
      for (const auto [tables, count, ids] : kShapes) {
        const size_t lines = count * std::max(variant.index_bytes, 0.0) / 64 + 1;
        for (size_t table = 0; table < tables; ++table, index += lines * 64, rows += count * variant.stride) {
          for (size_t id = 0; id < ids; ++id, ++i) {
            slots[i] = rows + random() % count * variant.stride;
            buckets[i] = variant.index_bytes < 0 ? slots[i] - reinterpret_cast<uintptr_t>(slots[i]) % 4096
                                                 : index + random() % lines * 64;
          }
        }
      }
      const auto start = std::chrono::steady_clock::now();
      Gather(variant.index_bytes != 0, variant.stride);
      asm volatile("" : : "r"(reply), "r"(traffic.data()) : "memory");
      variant.times.push_back((std::chrono::steady_clock::now() - start).count() / double{kIds});
    }
  }
  for (Variant& variant : variants) {
    std::ranges::sort(variant.times);
    std::printf("%-26s %.1f ns an ID\n", variant.name, variant.times[variant.times.size() / 2]);
  }
}
