// What a failed call says about trying again.
#pragma once

#include "sheaf/status.h"

namespace sheaf {

inline bool WorthRetrying(Code code) {
  return code == Code::kUnavailable || code == Code::kDeadlineExceeded || code == Code::kOverloaded;
}

// Whether a node's refusal says that the draft was sealed or aborted. Only the controller knows which, and
// why.
inline bool MeansDraftEnded(const Status& refusal) {
  return refusal.code() == Code::kCancelled || refusal.code() == Code::kConflict;
}

}  // namespace sheaf
