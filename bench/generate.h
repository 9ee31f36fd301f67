#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "sheaf/status.h"

namespace sheaf::bench {

struct GenerateOptions {
  std::string name;  // kestrel, flat or storm
  double scale =
      1;  // Multiplies the rows and, down to a floor, the distinct requests. Requests keep their size.
  uint64_t seed = 1;
  uint32_t dim = 32;
};

// Writes a standard workload into `dir`, which must be absent, empty, or hold nothing but an earlier one.
// The same options give the same bytes.
Status Generate(const GenerateOptions& options, const std::filesystem::path& dir);

}  // namespace sheaf::bench
