// What a publish would change, found without changing anything.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/table.h"
#include "writer/control_link.h"

namespace sheaf {

struct PlannedChange {
  std::string table;
  std::string_view action;  // "add", "replace", "patch" or "drop"
  TableShape shape;
  TableShape shape_now;  // Its dimension is 0 for a new table.
  uint64_t rows_now = 0;
  uint64_t writes = 0;
  uint64_t deletes = 0;
};

struct DryRun {
  uint64_t current_version = 0;
  Plan plan;
  std::vector<PlannedChange> changes;
};

// Fails as the publish would on beginning, or if its key has already made a version.
Result<DryRun> TryWithoutPublishing(ControlLink& link, BeginDraft request);

}  // namespace sheaf
