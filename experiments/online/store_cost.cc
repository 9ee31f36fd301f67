// store_cost DIR NODES TABLES ROWS DELTA_ROWS KEPT DELTAS: what a node's store spends on a stream of deltas.
// The nodes take turns, so that each finds the caches cold. Link it with the store library.
#include <cstdio>
#include <ctime>
#include <fstream>
#include <map>
#include <vector>

#include "base/random.h"
#include "base/status.h"
#include "store/store.h"
using namespace sheaf;

constexpr uint32_t kRowBytes = 64;
constexpr size_t kBatchRows = 2000;

struct Cost {
  double ms = 0, read_mb = 0, written_mb = 0;
  static Cost SoFar() {
    timespec time;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    Cost cost{time.tv_sec * 1e3 + time.tv_nsec / 1e6};
    std::ifstream io("/proc/thread-self/io");
    std::string name;
    for (double value; io >> name >> value;) {
      if (name == "read_bytes:") cost.read_mb = value / 1e6;
      if (name == "write_bytes:") cost.written_mb = value / 1e6;
    }
    return cost;
  }
};

int main(int, char** words) {
  const size_t nodes = atol(words[2]), tables = atol(words[3]), rows = atol(words[4]),
               delta_rows = atol(words[5]), kept = atol(words[6]), deltas = atol(words[7]);
  std::vector<std::unique_ptr<Env>> envs;
  std::vector<std::unique_ptr<ShardStore>> stores;
  Damage damage;
  for (size_t node = 0; node < nodes; ++node) {
    envs.push_back(*OpenDiskEnv(Cat(words[1], '/', node)));
    stores.push_back(*ShardStore::Open(*envs.back(), {}, &damage));
  }
  std::map<std::string, Cost> costs;
  const auto on_all = [&](const std::string& phase, auto work) {
    const Cost before = Cost::SoFar();
    for (auto& store : stores) work(*store);
    const Cost after = Cost::SoFar();
    costs[phase].ms += after.ms - before.ms;
    costs[phase].read_mb += after.read_mb - before.read_mb;
    costs[phase].written_mb += after.written_mb - before.written_mb;
  };
  const auto key = [](uint64_t number) { return CopyKey{{1, number}, 0}; };
  Random random(1);
  for (uint64_t number = 1; number <= deltas + 1; ++number) {
    if (number == kept + 2) costs.clear();
    const size_t each = rows / tables, count = (number == 1 ? rows : delta_rows) / tables;
    SealSpec spec{.key = key(number), .number = number, .draft = key(number)};
    if (number > 1) spec.base = key(number - 1);
    std::vector<ExpectedTable> expected;
    std::vector<TableTally> tallies;
    for (size_t table = 0; table < tables; ++table) {
      const std::string name = Cat('t', 1000 + table);
      spec.tables.push_back({name, kRowBytes, number == 1 ? TableAction::kReplace : TableAction::kPatch});
      expected.push_back({name, kRowBytes, count, count, number > 1, key(number - 1)});
      tallies.push_back({name});
    }
    std::vector<RecordBatch> batches;
    for (size_t first = 0; first < count; first += kBatchRows) {
      for (size_t table = 0; table < tables; ++table) {
        std::vector<uint64_t> ids(std::min(kBatchRows, count - first)), values(ids.size() * kRowBytes / 8);
        for (size_t i = 0; i < ids.size(); ++i) ids[i] = Mix((number * count + first + i) * 7919 % each);
        std::ranges::generate(values, [&] { return random.Next(); });
        batches.push_back({spec.tables[table].name, kRowBytes, Bytes::Copy(std::as_bytes(std::span(ids))),
                           Bytes::Copy(std::as_bytes(std::span(values)))});
        tallies[table].Add(batches.back());
      }
    }
    spec.writers = {{"w", PackedTallies(tallies)}};
    on_all("1 upload", [&](ShardStore& store) {
      SHEAF_CHECK(store.BeginDraft(spec.key, 0, expected).ok() &&
                  store.Append(spec.key, "w", 0, batches).ok());
    });
    on_all("2 seal", [&](ShardStore& store) {
      SHEAF_CHECK(store.Seal(spec).ok());
      store.CloseDraft(spec.key);
    });
    if (number > kept) on_all("3 retire", [&](ShardStore& store) { store.Drop(key(number - kept)); });
    on_all("4 upkeep", [&](ShardStore& store) {
      while (*store.Maintain()) continue;
    });
  }
  const double parts = nodes * (deltas - kept);
  for (const auto& [phase, cost] : costs)
    printf("%s %.2f ms (MB: %.1f read, %.1f written); ", phase.c_str() + 2, cost.ms / parts,
           cost.read_mb / parts, cost.written_mb / parts);
  printf("\n");
}
