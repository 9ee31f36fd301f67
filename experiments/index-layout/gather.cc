// Times the gather of src/store against its rivals. Usage: gather kestrel|flat 64|256 [SHARDS]
#include <cstdio>
#include <functional>
#include <map>
#include <string>
#include <thread>

#include "base/status.h"
#include "publish.h"
#include "rivals.h"
#include "store/memory_env.h"
#include "store/store.h"
#include "workload.h"

namespace sheaf::layout {
namespace {

constexpr size_t kTraceIds = 2'000'000;
constexpr int kRounds = 9;
constexpr uint32_t kBuildThreads = 6;

// A real store on a disk in memory. It retains two versions.
class StoreShard {
 public:
  StoreShard(const Workload& workload, uint32_t deltas, bool fold) {
    MemoryEnv env;
    const std::unique_ptr<ShardStore> store = *ShardStore::Open(env, {}, nullptr);
    for (uint32_t delta = 0; delta <= deltas; ++delta) {
      Publish(*store, workload, delta);
      if (delta >= 2) store->Drop(KeyFor(delta - 2));
      while (fold && *store->Maintain()) {
      }
    }
    memory_bytes_ = store->usage().memory_bytes;
    copy_ = store->Find(KeyFor(deltas));
  }

  uint64_t memory_bytes() const { return memory_bytes_; }
  const Copy& copy() const { return *copy_; }

 private:
  uint64_t memory_bytes_ = 0;
  CopyHandle copy_;
};

struct Contender {
  std::string name;
  uint32_t content;  // Equal for contenders that hold the same rows.
  uint64_t memory_bytes;
  std::function<void(const Call&, std::byte*, RowStatus*)> gather;
};

template <class Shard, class... Arguments>
auto BuildShards(uint32_t count, const Arguments&... arguments) {
  auto shards = std::make_shared<std::vector<std::unique_ptr<Shard>>>(count);
  std::vector<std::jthread> threads;
  for (uint32_t first = 0; first < kBuildThreads; ++first) {
    threads.emplace_back([=, &arguments...] {
      for (uint32_t i = first; i < count; i += kBuildThreads)
        (*shards)[i] = std::make_unique<Shard>(arguments...);
    });
  }
  return shards;
}

template <size_t kRowBytes>
std::vector<Contender> BuildContenders(const Workload& workload, uint32_t shard_count) {
  std::vector<Contender> all;
  const auto add_store = [&](const std::string& name, uint32_t deltas, bool fold, uint32_t one_in = 20) {
    Workload changed = workload;
    changed.changed_one_in = one_in;
    const auto shards = BuildShards<StoreShard>(shard_count, changed, deltas, fold);
    all.push_back({name, deltas * one_in, shards->front()->memory_bytes(),
                   [=](const Call& call, auto* rows, auto* statuses) {
                     (*shards)[call.shard]->copy().Gather(call.sections, call.ids, rows, statuses);
                   }});
    return shards;
  };
  const auto add_rival = [&](const std::string& name, uint32_t deltas, const auto& shards) {
    all.push_back({name, deltas * workload.changed_one_in, shards->front()->memory_bytes(),
                   [=](const Call& call, auto* rows, auto* statuses) {
                     StagedGather<kRowBytes>(*(*shards)[call.shard], call, rows, statuses);
                   }});
  };
  const auto fresh = add_store("store, fresh", 0, true);
  add_store("store, 5% delta, not folded", 1, false);
  add_store("store, 0.2% delta, not folded", 1, false, 500);
  add_store("store, 24 deltas", 24, true);
  add_store("store, fresh, built again", 0, true);
  add_rival("buckets, 24 deltas", 24, BuildShards<BucketedShard>(shard_count, workload, 24U));
  add_rival("buckets, fresh", 0, BuildShards<BucketedShard>(shard_count, workload, 0U));
  add_rival("split IDs and rows, fresh", 0, BuildShards<SplitShard>(shard_count, workload));
  all.push_back({"store, fresh, no prefetch", 0, all.front().memory_bytes,
                 [=](const Call& call, auto* rows, auto* statuses) {
                   const uint64_t* id = call.ids.data();
                   for (const CallSection& section : call.sections) {
                     for (uint32_t i = 0; i < section.count; ++i, rows += kRowBytes) {
                       const std::byte* row = (*fresh)[call.shard]->copy().Find(section.table, *id++);
                       row != nullptr ? std::memcpy(rows, row, kRowBytes) : std::memset(rows, 0, kRowBytes);
                       *statuses++ = row != nullptr ? RowStatus::kFound : RowStatus::kMissing;
                     }
                   }
                 }});
  return all;
}

// Contenders with the same content must give the same answers.
void CheckAgreement(const std::vector<Contender>& contenders, const Trace& trace, const Buffer& reply,
                    size_t status_offset) {
  for (const Call& call : std::span(trace.calls()).first(200)) {
    std::map<uint32_t, uint64_t> checksums;
    for (const Contender& contender : contenders) {
      contender.gather(call, reply.data(), reply.as<RowStatus>(status_offset));
      const uint64_t checksum = Checksum(reply.span());
      SHEAF_CHECK(checksums.emplace(contender.content, checksum).first->second == checksum);
    }
  }
}

// Nanoseconds of CPU time an ID, sorted, for each contender. They take turns.
std::vector<std::vector<double>> Measure(const std::vector<Contender>& contenders, const Workload& workload,
                                         uint32_t shards, size_t call_ids) {
  const Trace trace(workload, shards, call_ids, kTraceIds);
  const size_t status_offset = call_ids * workload.row_bytes;
  std::vector<Buffer> replies(
      shards);  // Each node has its own, so it is no warmer than the node's turn allows.
  for (Buffer& reply : replies) reply.Resize(status_offset + call_ids);
  CheckAgreement(contenders, trace, replies.front(), status_offset);
  std::vector<std::vector<double>> times(contenders.size());
  for (int round = 0; round < kRounds; ++round) {
    for (size_t i = 0; i < contenders.size(); ++i) {
      const double start = ThreadCpuSeconds();
      for (const Call& call : trace.calls()) {
        const Buffer& reply = replies[call.shard];
        contenders[i].gather(call, reply.data(), reply.as<RowStatus>(status_offset));
      }
      times[i].push_back((ThreadCpuSeconds() - start) * 1e9 / static_cast<double>(trace.ids()));
    }
  }
  for (std::vector<double>& each : times) std::ranges::sort(each);
  return times;
}

void Run(const std::string& name, uint32_t row_bytes, uint32_t shards) {
  const Workload workload = MakeWorkload(name, row_bytes);
  const auto contenders =
      row_bytes == 64 ? BuildContenders<64>(workload, shards) : BuildContenders<256>(workload, shards);
  const auto small = Measure(contenders, workload, shards, 50);
  const auto large = Measure(contenders, workload, shards, 1000);
  double stored_bytes = 0;
  for (const TableLoad& table : workload.tables) stored_bytes += static_cast<double>(table.rows) * row_bytes;

  std::printf("\n%s, %u B rows, %u shards\n", name.c_str(), row_bytes, shards);
  std::printf(
      "| layout | memory / row bytes | ns an ID, calls of 50 | calls of 1,000 |\n|---|---|---|---|\n");
  for (size_t i = 0; i < contenders.size(); ++i) {
    std::printf("| %-32s | %.3f", contenders[i].name.c_str(),
                static_cast<double>(contenders[i].memory_bytes) / stored_bytes);
    for (const auto* times : {&small[i], &large[i]}) {
      std::printf(" | %.1f (%.1f-%.1f)", (*times)[kRounds / 2], times->front(), times->back());
    }
    std::printf(" |\n");
  }
}

}  // namespace
}  // namespace sheaf::layout

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto shards = arguments.size() == 3 ? sheaf::ParseNumber<uint32_t>(arguments[2]) : 60;
  if (arguments.size() < 2 || shards.value_or(0) == 0 ||
      (arguments[0] != "kestrel" && arguments[0] != "flat") ||
      (arguments[1] != "64" && arguments[1] != "256")) {
    std::fprintf(stderr, "usage: gather kestrel|flat 64|256 [SHARDS]\n");
    return 2;
  }
  sheaf::layout::Run(arguments[0], std::stoul(arguments[1]), *shards);
}
