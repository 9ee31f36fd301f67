// Errors have no room for the mark of doubt.
#pragma once

#include "base/status.h"

namespace sheaf {

// `absence` may say that a version lacks a name or a shape, or does not exist, and callers do not retry that.
// In doubt, a newer version may prove it false.
inline Status Denial(const Status& absence, bool in_doubt) {
  if (!in_doubt || absence.ok()) return absence;
  return Error(Code::kUnavailable, "the servers that answer are cut off, and by their word ",
               absence.message());
}

}  // namespace sheaf
