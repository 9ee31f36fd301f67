// Times lookups after 24 deltas against a fresh version. Usage: aged kestrel|flat
#include <array>

#include "paired.h"

namespace sheaf::layout {
namespace {

constexpr uint32_t kDeltas = 24;

void Run(std::string_view name) {
  const Workload workload = MakeWorkload(name, 64);
  Workload growing = workload;
  growing.added_rows = 1;
  struct History {
    const char* name;
    const Workload& workload;
    uint32_t deltas;
    std::array<CopyHandle, kShards> copies;
  };
  std::array<History, 4> histories = {{{"fresh", workload, 0, {}},
                                       {"fresh, as a control", workload, 0, {}},
                                       {"24 deltas", workload, kDeltas, {}},
                                       {"24 deltas that add IDs", growing, kDeltas, {}}}};
  // Shard by shard, so that no history gets better memory for being built earlier.
  ForEachShard([&](uint32_t shard) {
    for (History& history : histories) history.copies[shard] = CopyAfter(history.workload, history.deltas);
  });
  std::vector<Contender> contenders;
  for (const History& history : histories) {
    contenders.push_back({history.name, [&history](const Call& call, auto* rows, auto* statuses) {
                            history.copies[call.shard]->Gather(call.sections, call.ids, rows, statuses);
                          }});
  }
  for (const size_t call_ids : {50, 800}) Compare(contenders, workload, call_ids);
}

}  // namespace
}  // namespace sheaf::layout

int main(int argc, char** argv) { return sheaf::layout::Main(argc, argv, sheaf::layout::Run); }
