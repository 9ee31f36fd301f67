// Errors have no room for the mark of doubt.
#pragma once

#include "base/status.h"

namespace sheaf {

// `absence` says that the current version lacks a name, and callers do not retry that. If the version is in
// doubt, a newer one may have the name.
inline Status Denial(const Status& absence, bool in_doubt) {
  if (!in_doubt) return absence;
  return Error(Code::kUnavailable, "the servers that answer are cut off, and by their word ",
               absence.message());
}

}  // namespace sheaf
