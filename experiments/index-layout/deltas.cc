// Follows one node on a real disk through a full publish and 24 deltas. Usage: deltas kestrel|flat [grow]
// With `grow`, each delta also adds an ID to every table, so that folds must build new perfect hashes.
#include <malloc.h>

#include <cstdio>

#include "base/file.h"
#include "publish.h"

namespace sheaf::layout {
namespace {

constexpr uint32_t kRowBytes = 64;
constexpr uint32_t kDeltas = 24;

double AnonymousResidentBytes() {
  Bytes::EmptyPool();  // As a node does when its upkeep comes to rest.
  malloc_trim(0);
  const std::string status = *ReadFile("/proc/self/status");
  return std::stod(status.substr(status.find("RssAnon:") + 8)) * 1024;
}

void Run(std::string_view name, bool grow) {
  Workload workload = MakeWorkload(name, kRowBytes);
  workload.added_rows = grow ? 1 : 0;
  double stored_bytes = 0;
  for (const TableLoad& table : workload.tables) stored_bytes += static_cast<double>(table.rows) * kRowBytes;
  const TempDir folder;
  const std::unique_ptr<Env> env = *OpenDiskEnv(folder.path());
  std::unique_ptr<ShardStore> store = *ShardStore::Open(*env, {}, nullptr);
  const double empty_bytes = AnonymousResidentBytes();

  std::printf("\n%s: sizes over the row bytes, times in ms of CPU\n", name.data());
  std::printf(
      "| delta | counted | resident | disk | append | seal | upkeep |\n|---|---|---|---|---|---|---|\n");
  for (uint32_t delta = 0; delta <= kDeltas; ++delta) {
    const PublishCost cost = Publish(*store, workload, delta);
    const double start = ThreadCpuSeconds();
    if (delta >= 2) store->Drop(KeyFor(delta - 2));
    while (*store->Maintain()) {
    }
    const double upkeep_s = ThreadCpuSeconds() - start;
    const StoreUsage usage = store->usage();
    std::printf("| %u | %.3f | %.3f | %.3f | %.1f | %.1f | %.1f |\n", delta,
                static_cast<double>(usage.memory_bytes) / stored_bytes,
                (AnonymousResidentBytes() - empty_bytes) / stored_bytes,
                static_cast<double>(usage.disk_bytes) / stored_bytes, cost.append_cpu_s * 1e3,
                cost.seal_cpu_s * 1e3, upkeep_s * 1e3);
  }
  store.reset();
  const double start = ThreadCpuSeconds();
  store = *ShardStore::Open(*env, {}, nullptr);
  std::printf("restart: %.1f ms\n", (ThreadCpuSeconds() - start) * 1e3);
}

}  // namespace
}  // namespace sheaf::layout

int main(int argc, char** argv) {
  const std::string_view name = argc >= 2 ? argv[1] : "";
  if (name != "kestrel" && name != "flat") {
    std::fprintf(stderr, "usage: deltas kestrel|flat [grow]\n");
    return 2;
  }
  sheaf::layout::Run(name, argc > 2);
}
