// One lookup's way through the version gate.
#pragma once

#include "client/source_floor.h"
#include "client/version_gate.h"
#include "engine/engine.h"

namespace sheaf {

// How long a newer version waits for older lookups, before it makes them start again.
inline constexpr Duration kLongestHold = 10ms;

// Submits the request with the gate's floor, and calls `done` when the gate allows. A held answer waits
// briefly for older lookups, then insists. A stale one is looked up again in the time that is left.
//
// `unmet`, if not null, has a floor that the view does not meet. An idle client's view may be old, so that is
// judged only once the servers have answered.
void LookupInOrder(Engine& engine, VersionGate& gate, std::shared_ptr<SourceFloor> unmet,
                   const Request& request, AnswerCallback done, bool caller_waits);

}  // namespace sheaf
