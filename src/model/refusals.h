// The refusals of a shard call that a reader acts on.
#pragma once

#include <string_view>

#include "model/identity.h"
#include "sheaf/status.h"

namespace sheaf {

// For a version that was discarded or whose model was dropped.
Status RemovedError(uint64_t version);
// A reader's, so also a router's, whose view is past the version and lacks it.
Status RetiredError(uint64_t version, uint64_t newest);
// A router's, for a model that it has never served, which may be new.
Status UnservedModelError();

// For a caller that is over its limit. It is kOverloaded, but says nothing of the server's load.
Status OverLimitError(std::string_view caller, uint64_t ids_per_s);
inline bool IsOverLimit(const Status& status) { return status.reason() == Reason::kOverLimit; }

// What a router tells a client of the shard that it lacks. No program is given these, so they count from the
// top of the four bits.
inline constexpr Reason kShardIsSilent{15};        // kDeadlineExceeded: its replicas are not merely late
inline constexpr Reason kShardIsBeingDialled{14};  // kUnavailable: for the first time

// Whether any other server would say the same.
inline bool IsTheCallersFault(const Status& refusal) {
  const Code code = refusal.code();
  return code == Code::kInvalidArgument || code == Code::kUnknownTable || code == Code::kTooLarge;
}

// Whether a refusal outranks the word of a server that is cut off. Merely lacking a copy does not.
bool TellsOfRemoval(const Status& refusal, Health refuser);

}  // namespace sheaf
