#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/codec.h"

namespace sheaf {

// A set of numbers that are mostly consecutive.
struct NumberSet {
  std::map<uint64_t, uint64_t> runs;  // first -> last; neither overlapping nor adjacent
  SHEAF_FIELDS(runs)

  // The last number of the run that has this one, if any does.
  std::optional<uint64_t> EndOfRun(uint64_t number) const;
  bool Contains(uint64_t number) const { return EndOfRun(number).has_value(); }
  void Add(uint64_t number);
};

}  // namespace sheaf
