// Traces a conflicting duplicate ID, which a shard node finds while sealing, back to the trainer's files.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "input/input.h"

namespace sheaf {

// Unsigned, and also signed if that differs, since the files may hold either.
std::string IdText(uint64_t id);

// If `refusal` names a table and an ID that really conflicts in these files, an error that names both places.
// Otherwise `refusal` itself. It may read the whole of that table.
Status ExplainConflict(const Status& refusal, const std::vector<InputTable>& tables);

}  // namespace sheaf
