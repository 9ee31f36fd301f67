// Sends an encoding to someone who has an earlier one, at the cost of what differs.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/outline.h"

namespace sheaf {

struct BytePatch {
  // New bytes, then a range of the base.
  struct Step {
    std::string added;
    uint32_t offset = 0;
    uint32_t size = 0;
    SHEAF_FIELDS(added, offset, size)
  };

  uint64_t base = 0;    // the checksum of what it applies to
  uint64_t result = 0;  // and of what that gives
  std::vector<Step> steps;
  SHEAF_FIELDS(base, result, steps)
};

// `base` may be coarse, and may come from anyone: a false one only gives a patch that does not apply.
BytePatch MakePatch(const Outline& base, const Outlined& wanted);

// For bytes whose changes seldom move the rest. It finds only what has kept its place.
BytePatch PatchInPlace(ByteSpan base, ByteSpan wanted);

// kConflict if it is for another base, and kCorrupt if it does not give what it should. Safe on any input.
Result<Bytes> ApplyPatch(ByteSpan base, const BytePatch& patch);

}  // namespace sheaf
