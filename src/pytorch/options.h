// What a program says of a lookup as it runs, beside what its graph says (sheaf/torch.h).
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "sheaf/torch.h"

namespace sheaf::pytorch {

struct Options {
  uint64_t deadline_us = 0;
  uint64_t min_version = 0;
  uint64_t version = 0;  // 0 is the current one
};

void SetThreadOptions(std::span<const sheaf_torch_options> options);
// For a lookup of the calling thread, whose graph has that deadline. The environment is read once.
Options OptionsFor(const std::string& model, uint64_t deadline_us);

}  // namespace sheaf::pytorch
