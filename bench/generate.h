#pragma once

#include <filesystem>

#include "bench/workload.h"

namespace sheaf::bench {

// Writes a standard workload into `dir`, which must be absent, empty, or hold nothing but an earlier one.
// The same recipe gives the same bytes.
Status Generate(const Recipe& recipe, const std::filesystem::path& dir);

}  // namespace sheaf::bench
