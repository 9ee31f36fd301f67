// The share of IDs that have no row, by table.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "base/metrics.h"
#include "model/shard_call.h"
#include "store/copy.h"

namespace sheaf {

// Any thread may call.
class TableSampler {
 public:
  // A prime, so that no pattern in the calls keeps step with it.
  static constexpr uint64_t kOneCallIn = 251;
  // Later ones are counted together, as the table "".
  static constexpr size_t kMaxTables = 256;

  // An answered call. It is passed over if another thread is here.
  void Add(const Copy& copy, std::span<const CallSection> sections, const RowStatus* statuses);

 private:
  struct Counters {
    Counter* ids = nullptr;
    Counter* missing = nullptr;
  };

  std::mutex mutex_;
  std::map<std::string, Counters> tables_;  // guarded by mutex_
};

}  // namespace sheaf
