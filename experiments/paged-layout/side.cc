#include "side.h"

#include <algorithm>
#include <cstdio>
#include <map>

#include "../index-layout/publish.h"
#include "store/memory_env.h"
#include "store/snapshot.h"

namespace sheaf::layout {
namespace {

constexpr size_t kTurnIds = 400'000;
constexpr uint32_t kDeltas = 24;

using Copies = std::vector<CopyHandle>;  // One for each shard.

Workload WorkloadOf(Shape shape) {
  Workload workload{.exponent = 0.8, .row_bytes = shape.row_bytes, .added_rows = 20};
  if (shape.one_table) {
    workload.tables = {{4'000'000, 1}};
  } else {
    workload.tables.insert(workload.tables.end(), 10, {45'000, 150});
    workload.tables.insert(workload.tables.end(), 15, {9'700, 140});
    workload.tables.insert(workload.tables.end(), 10, {450, 38});
  }
  return workload;
}

void Settle(ShardStore& store) {
  while (*store.Maintain()) {
  }
}

// Each shard's newest copy as it is just after its seal, and the one before as it is after the upkeep.
std::pair<Copies, Copies> CopiesAfter(Shape shape, uint32_t deltas) {
  const Workload workload = WorkloadOf(shape);
  std::pair<Copies, Copies> copies;
  for (uint32_t shard = 0; shard < shape.shards; ++shard) {
    MemoryEnv env;
    const std::unique_ptr<ShardStore> store = *ShardStore::Open(env, {}, nullptr);
    std::vector<double> costs_ms;
    for (uint32_t delta = 0; delta <= deltas; ++delta) {
      const double seal_s = Publish(*store, workload, delta).seal_cpu_s;
      if (delta == deltas) copies.first.push_back(store->Find(KeyFor(delta)));
      const double start = ThreadCpuSeconds();
      if (delta >= 2) store->Drop(KeyFor(delta - 2));
      Settle(*store);
      costs_ms.push_back((seal_s + ThreadCpuSeconds() - start) * 1e3);
    }
    copies.second.push_back(store->Find(KeyFor(deltas - 1)));
    if (shard + 1 < shape.shards) continue;
    std::ranges::sort(costs_ms);
    std::printf("%s, %u deltas: median seal and upkeep %.1f ms, then %.1f MB\n", SIDE_NAME, deltas,
                costs_ms[deltas / 2], static_cast<double>(store->usage().memory_bytes) / 1e6);
  }
  return copies;
}

Contender Gathering(const std::string& name, Shape shape, const Copies& copies, GatherFunction gather) {
  std::vector<std::vector<TableView>> views;
  for (const CopyHandle& copy : copies) {
    views.emplace_back();
    for (const auto& snapshot : copy->snapshots()) views.back().push_back(snapshot->view());
  }
  return {
      name, [=, alive = copies](size_t call_ids) {
        static std::map<size_t, Trace> traces;
        const Trace& trace =
            traces.try_emplace(call_ids, WorkloadOf(shape), shape.shards, call_ids, kTurnIds).first->second;
        // Replies go round as many buffers as a machine has nodes.
        constexpr size_t kReplies = 180;
        const size_t reply_bytes = RoundUp(call_ids * (shape.row_bytes + 1), kCacheLineBytes);
        static Buffer replies(0);
        if (replies.size() < kReplies * reply_bytes) replies = Buffer(kReplies * reply_bytes);
        const double start = ThreadCpuSeconds();
        for (size_t next = 0; const Call& call : trace.calls()) {
          std::byte* rows = replies.data() + next++ % kReplies * reply_bytes;
          gather(views[call.shard].data(), call.sections, call.ids, rows,
                 reinterpret_cast<RowStatus*>(rows + call_ids * shape.row_bytes));
        }
        return (ThreadCpuSeconds() - start) * 1e9 / static_cast<double>(trace.ids());
      }};
}

std::vector<Contender> Contenders(Shape shape) {
  const Copies fresh = CopiesAfter(shape, 0).first;
  const auto [switched, before] = CopiesAfter(shape, 1);
  std::vector<std::pair<std::string, Copies>> states = {
      {"fresh", fresh}, {"new, at the switch", switched}, {"old, after it", before}};
#ifdef PAGED
  const auto [aged, aged_before] = CopiesAfter(shape, kDeltas);
  states.insert(states.end(), {{"new, after 24 deltas", aged}, {"old, after 24 deltas", aged_before}});
#else
  CopiesAfter({shape.one_table, shape.row_bytes, 1}, 4);
#endif
  std::vector<Contender> contenders;
  for (const auto& [state, copies] : states) {
    std::vector<TableView> views;
    for (const auto& snapshot : copies[0]->snapshots()) views.push_back(snapshot->view());
#ifdef PAGED
    for (int loop = 0; const char* name : {"portable", "SSE2", "AVX2", "AVX-512"}) {
      if (static_cast<GatherLoop>(loop) > BestGatherLoop()) break;
      contenders.push_back(Gathering(Cat(name, ": ", state), shape, copies,
                                     ChooseGather(views, static_cast<GatherLoop>(loop++))));
    }
#else
    contenders.push_back(Gathering("released: " + state, shape, copies, ChooseGather(views)));
#endif
  }
  return contenders;
}

}  // namespace
}  // namespace sheaf::layout

#ifdef PAGED
std::vector<Contender> PagedContenders(Shape shape) { return sheaf::layout::Contenders(shape); }
#else
std::vector<Contender> ReleasedContenders(Shape shape) { return sheaf::layout::Contenders(shape); }
#endif
