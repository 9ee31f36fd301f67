// The shard node's inner loop: IDs in, rows out.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "model/shard_call.h"
#include "sheaf/table.h"
#include "store/table_view.h"

namespace sheaf {

// Copy::Gather has the contract. `tables` is indexed by the sections' table numbers.
using GatherFunction = void (*)(const TableView* tables, std::span<const CallSection> sections,
                                std::span<const uint64_t> ids, std::byte* rows, RowStatus* statuses);

// A processor that can run one of these can run those before it.
enum class GatherLoop : uint8_t { kPortable, kSse2, kAvx2, kAvx512 };
GatherLoop BestGatherLoop();

// The fastest gather for these tables, which have one seed, and of which there are at most kMaxTables.
GatherFunction ChooseGather(std::span<const TableView> tables, GatherLoop loop = BestGatherLoop());

}  // namespace sheaf
