// Publishes the workload's versions to a real store.
#pragma once

#include <ctime>

#include "base/status.h"
#include "store/store.h"
#include "workload.h"

namespace sheaf::layout {

inline double ThreadCpuSeconds() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) * 1e-9;
}

inline CopyKey KeyFor(uint32_t delta) { return {{1, delta}, 0}; }

struct PublishCost {
  double append_cpu_s = 0;
  double seal_cpu_s = 0;
};

inline RecordBatch MakeBatch(const Workload& workload, size_t table, std::span<const uint32_t> ranks,
                             uint32_t delta) {
  Buffer ids(ranks.size() * sizeof(uint64_t));
  Buffer rows(ranks.size() * workload.row_bytes);
  for (size_t i = 0; i < ranks.size(); ++i) {
    ids.as<uint64_t>()[i] = IdOf(table, ranks[i]);
    FillRow(IdOf(table, ranks[i]), delta, rows.span().subspan(i * workload.row_bytes, workload.row_bytes));
  }
  return {Cat(table), workload.row_bytes, std::move(ids).Freeze(), std::move(rows).Freeze()};
}

inline PublishCost Publish(ShardStore& store, const Workload& workload, uint32_t delta) {
  constexpr size_t kBatchRows = 1000;
  const CopyKey key = KeyFor(delta);
  SealSpec spec{key, delta, KeyFor(delta - 1), key, {}, {{"writer"}}};
  SHEAF_CHECK(store.BeginDraft(key, 0).ok());
  PublishCost cost;
  uint64_t sequence = 0;
  for (size_t table = 0; table < workload.tables.size(); ++table) {
    spec.tables.push_back(
        {Cat(table), workload.row_bytes, delta == 0 ? TableAction::kReplace : TableAction::kPatch});
    TableTally& tally = spec.writers[0].tables.emplace_back(TableTally{Cat(table)});
    const std::vector<uint32_t> ranks = ChangedRanks(workload, table, delta);
    for (size_t first = 0; first < ranks.size(); first += kBatchRows) {
      const auto some = std::span(ranks).subspan(first, std::min(kBatchRows, ranks.size() - first));
      const RecordBatch batch = MakeBatch(workload, table, some, delta);
      tally.Add(batch);
      cost.append_cpu_s -= ThreadCpuSeconds();
      SHEAF_CHECK(store.Append(key, "writer", sequence++, std::span(&batch, 1)).ok());
      cost.append_cpu_s += ThreadCpuSeconds();
    }
  }
  cost.seal_cpu_s -= ThreadCpuSeconds();
  SHEAF_CHECK(store.Seal(spec).ok());
  cost.seal_cpu_s += ThreadCpuSeconds();
  store.CloseDraft(key);
  return cost;
}

}  // namespace sheaf::layout
