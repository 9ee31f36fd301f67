// One shard's share of the `kestrel` and `flat` workloads on 60 shards, and the calls that reach it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "model/shard_call.h"

namespace sheaf::layout {

struct TableLoad {
  uint32_t rows;
  uint32_t ids_per_request;
};

struct Workload {
  std::vector<TableLoad> tables;
  double exponent = 0;  // Of the power law; 0 is uniform.
  uint32_t row_bytes = 0;
  uint32_t changed_one_in = 20;  // By each delta.
  uint32_t added_rows = 0;       // To each table by each delta.
};

inline Workload MakeWorkload(std::string_view name, uint32_t row_bytes) {
  constexpr uint32_t kShards = 60;
  Workload workload{.exponent = name == "kestrel" ? 0.8 : 0, .row_bytes = row_bytes};
  const auto add = [&](size_t count, uint32_t rows, uint32_t ids) {
    workload.tables.insert(workload.tables.end(), count, {rows / kShards, ids});
  };
  if (name == "kestrel") {
    add(5, 2'800'000, 4);
    add(10, 450'000, 150);
    add(15, 97'000, 140);
    add(10, 4'500, 38);
  } else {
    add(40, 500'000, 100);
  }
  return workload;
}

// Ranks at or above the table's size have no row.
inline uint64_t IdOf(size_t table, uint32_t rank) { return Mix(table << 32 | rank); }

// The ranks that delta number `delta` changes, drawn evenly. Delta 0 is the whole table.
inline std::vector<uint32_t> ChangedRanks(const Workload& workload, size_t table, uint32_t delta) {
  std::vector<uint32_t> ranks;
  for (uint32_t rank = 0; rank < workload.tables[table].rows; ++rank) {
    if (delta == 0 || Mix(uint64_t{delta} << 32 | rank) % workload.changed_one_in == 0) ranks.push_back(rank);
  }
  // New rows, far above the ranks that are asked for.
  for (uint32_t i = 0; i < workload.added_rows && delta > 0; ++i) ranks.push_back((delta << 24) + i);
  return ranks;
}

inline void FillRow(uint64_t id, uint32_t delta, std::span<std::byte> row) {
  for (size_t at = 0; at < row.size(); at += sizeof(uint64_t)) Store(row.data() + at, id + at + delta);
}

struct Call {
  uint32_t shard;
  std::span<const CallSection> sections;
  std::span<const uint64_t> ids;
};

// Calls of `call_ids` IDs each, to random shards. The hottest 0.1% of each table are left out, since a
// reader's cache answers them, and 2% of the IDs have no row.
class Trace {
 public:
  Trace(const Workload& workload, uint32_t shards, size_t call_ids, size_t total_ids) {
    Random random(call_ids);
    std::vector<uint32_t> lottery;
    for (uint32_t table = 0; table < workload.tables.size(); ++table) {
      lottery.insert(lottery.end(), workload.tables[table].ids_per_request, table);
    }
    const size_t call_count = total_ids / call_ids;
    ids_.reserve(total_ids);
    sections_.reserve(call_count * workload.tables.size());
    for (size_t call = 0; call < call_count; ++call) {
      std::vector<uint32_t> counts(workload.tables.size());
      for (size_t i = 0; i < call_ids; ++i) ++counts[lottery[random.Below(lottery.size())]];
      const size_t first_section = sections_.size();
      for (uint32_t table = 0; table < counts.size(); ++table) {
        if (counts[table] > 0) sections_.push_back({table, counts[table]});
        for (uint32_t i = 0; i < counts[table]; ++i) {
          ids_.push_back(IdOf(table, DrawRank(workload, workload.tables[table].rows, random)));
        }
      }
      calls_.push_back({random.Below(shards), std::span(sections_).subspan(first_section),
                        std::span(ids_).last(call_ids)});
    }
  }

  const std::vector<Call>& calls() const { return calls_; }
  size_t ids() const { return ids_.size(); }

 private:
  static uint32_t DrawRank(const Workload& workload, uint32_t rows, Random& random) {
    if (random.Below(50) == 0) return rows + random.Below(rows);
    const double power = 1 - workload.exponent;
    const double cached = std::pow(0.001, power);
    return static_cast<uint32_t>(rows * std::pow(cached + (1 - cached) * random.Fraction(), 1 / power));
  }

  std::vector<uint64_t> ids_;
  std::vector<CallSection> sections_;
  std::vector<Call> calls_;
};

}  // namespace sheaf::layout
