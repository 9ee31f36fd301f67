// Overrides of the engine's constants from the environment, for parameter sweeps.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

#include "base/text.h"

namespace sheaf {

inline int64_t Tune(const char* name, int64_t usual) {
  const char* text = std::getenv(Cat("SHEAF_TUNE_", name).c_str());  // NOLINT(concurrency-mt-unsafe)
  return text == nullptr ? usual : ParseNumber<int64_t>(text).value_or(usual);
}

}  // namespace sheaf
