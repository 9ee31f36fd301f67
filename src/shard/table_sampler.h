// The share of IDs that have no row, by model and table.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <utility>

#include "model/shard_call.h"
#include "protocol/catalog.h"
#include "store/copy.h"

namespace sheaf {

// Any thread may call.
class TableSampler {
 public:
  // A prime, so that no pattern in the calls keeps step with it.
  static constexpr uint64_t kOneCallIn = 251;
  // That have labels at once. Others are counted together, as their model's table "".
  static constexpr size_t kMaxTables = 256;

  // An answered call. It is passed over if another thread is here, or Export has not seen its version.
  void Add(const Copy& copy, std::span<const CallSection> sections, const RowStatus* statuses);

  // Forgets the tables that no version has any more, and brings the process's metrics up to date.
  void Export(const Catalog& catalog);

 private:
  struct Counts {
    uint64_t ids = 0;
    uint64_t missing = 0;
  };
  using ModelTable = std::pair<std::string, std::string>;

  std::mutex mutex_;                   // guards the rest
  CatalogStamp stamp_;                 // of the last export
  std::map<Uid, std::string> models_;  // by version
  std::map<ModelTable, Counts> tables_;
  bool has_news_ = false;  // since the last export
};

}  // namespace sheaf
