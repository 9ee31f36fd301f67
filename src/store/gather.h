// The shard node's inner loop: IDs in, rows out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "model/shard_call.h"
#include "sheaf/table.h"
#include "store/pace_chooser.h"
#include "store/table_view.h"

namespace sheaf {

// A processor that can run one of these can run those before it.
enum class GatherLoop : uint8_t { kPortable, kSse2, kAvx2, kAvx512 };
GatherLoop BestGatherLoop();

// A call has few IDs for each of many tables, so this keeps the tables' views and their small directories
// together, on a few pages of memory. Immutable.
class Gatherer {
 public:
  // The tables have one seed, and must outlive it. There are at most kMaxTables.
  explicit Gatherer(std::span<const TableView> tables, GatherLoop loop = BestGatherLoop());

  const TableView& table(size_t number) const { return tables_[number]; }

  // Copy::Gather has the contract. Goes at the pace that has been fastest on this thread.
  [[nodiscard]] bool Gather(std::span<const CallSection> sections, std::span<const uint64_t> ids,
                            std::byte* rows, RowStatus* statuses) const;
  [[nodiscard]] bool Gather(std::span<const CallSection> sections, std::span<const uint64_t> ids,
                            std::byte* rows, RowStatus* statuses, Pace pace) const {
    return gather_(tables_, sections, ids, rows, statuses, pace);
  }

  using Function = bool (*)(const TableView* tables, std::span<const CallSection> sections,
                            std::span<const uint64_t> ids, std::byte* rows, RowStatus* statuses, Pace pace);

 private:
  Function gather_;
  const TableView* tables_;
  Bytes memory_;
};

}  // namespace sheaf
