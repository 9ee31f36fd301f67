// Compares gathers closely on a noisy machine. Contenders take turns of some milliseconds, and each turn is
// divided by the first contender's turn of the same round.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <functional>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "publish.h"
#include "store/memory_env.h"

namespace sheaf::layout {

inline constexpr uint32_t kShards = 60;

struct Contender {
  std::string name;
  std::function<void(const Call&, std::byte*, RowStatus*)> gather;
};

// The newest copy of a store that has taken `deltas` deltas, and retained two versions throughout.
inline CopyHandle CopyAfter(const Workload& workload, uint32_t deltas) {
  MemoryEnv env;
  const std::unique_ptr<ShardStore> store = *ShardStore::Open(env, {}, nullptr);
  for (uint32_t delta = 0; delta <= deltas; ++delta) {
    Publish(*store, workload, delta);
    while (*store->Maintain()) {
    }
    if (delta >= 2) store->Drop(KeyFor(delta - 2));
  }
  return store->Find(KeyFor(deltas));
}

inline void ForEachShard(const std::function<void(uint32_t)>& build) {
  constexpr uint32_t kThreads = 4;
  std::vector<std::jthread> threads;
  for (uint32_t first = 0; first < kThreads; ++first) {
    threads.emplace_back([&, first] {
      for (uint32_t shard = first; shard < kShards; shard += kThreads) build(shard);
    });
  }
}

// Prints each contender's median time, and its median ratio to the first with a 95% confidence interval.
inline void Compare(const std::vector<Contender>& contenders, const Workload& workload, size_t call_ids) {
  constexpr size_t kRounds = 101;
  constexpr size_t kTurnIds = 600'000;
  constexpr size_t kReplicas = 3;
  const Trace trace(workload, kShards, call_ids, kTurnIds);
  // Each node has a reply buffer of its own, which is as cold as its turn makes it.
  const size_t status_offset = call_ids * workload.row_bytes;
  std::vector<std::vector<std::byte>> replies(
      kShards * kReplicas, std::vector<std::byte>(status_offset + call_ids + kCacheLineBytes));
  std::vector<std::vector<double>> times(contenders.size());
  std::vector<size_t> order(contenders.size());
  std::ranges::generate(order, [next = size_t{0}]() mutable { return next++; });
  Random random(1);
  for (size_t round = 0; round < kRounds; ++round) {
    for (size_t i = 1; i < order.size(); ++i) std::swap(order[i], order[random.Below(i + 1)]);
    for (const size_t contender : order) {
      const double start = ThreadCpuSeconds();
      for (size_t replica = 0; const Call& call : trace.calls()) {
        std::byte* reply = replies[call.shard * kReplicas + replica++ % kReplicas].data();
        reply += -reinterpret_cast<uintptr_t>(reply) % kCacheLineBytes;
        contenders[contender].gather(call, reply, reinterpret_cast<RowStatus*>(reply + status_offset));
      }
      times[contender].push_back((ThreadCpuSeconds() - start) * 1e9 / static_cast<double>(trace.ids()));
    }
  }

  std::printf("\n| %u B rows, calls of %zu | ns an ID | ratio | 95%% interval |\n|---|---|---|---|\n",
              workload.row_bytes, call_ids);
  const size_t middle = kRounds / 2;
  const auto margin = static_cast<size_t>(std::ceil(0.98 * std::sqrt(kRounds)));  // In ranks.
  for (size_t i = 0; i < contenders.size(); ++i) {
    std::vector<double> own = times[i];
    std::vector<double> ratios(kRounds);
    std::ranges::transform(own, times[0], ratios.begin(), std::divides());
    std::ranges::sort(own);
    std::ranges::sort(ratios);
    std::printf("| %s | %.1f | %.3f | %.3f to %.3f |\n", contenders[i].name.c_str(), own[middle],
                ratios[middle], ratios[middle - margin], ratios[middle + margin]);
  }
}

// For a program whose one argument names the workload.
inline int Main(int argc, char** argv, void (*run)(std::string_view workload)) {
  const std::string_view name = argc == 2 ? argv[1] : "";
  if (name != "kestrel" && name != "flat") {
    std::fprintf(stderr, "usage: %s kestrel|flat\n", argv[0]);
    return 2;
  }
  run(name);
  return 0;
}

}  // namespace sheaf::layout
