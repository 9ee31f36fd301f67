// sheaf.v1.Sheaf/Lookup
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "batch/lookup.h"
#include "grpc/call.h"
#include "net/callers.h"
#include "net/security.h"
#include "sheaf/lookup.h"

namespace sheaf {

// Called from many threads. `exact_version` is 0 unless the caller asked for one. `memory` lives as long as
// `done`.
using RouterLookup = std::function<void(const Request& request, uint64_t exact_version, AnswerCallback done,
                                        const std::string& model, AnswerMemory* memory)>;

// A lookup holds no thread while it waits. The routing threads only copy the rows.
GrpcMethod LookupMethod(std::shared_ptr<Callers> callers, const Security& security, RouterLookup lookup);

// Fails if the caller's limit is 0.
Status CheckNotBarred(const std::shared_ptr<Callers>& callers, const GrpcCall& call);

}  // namespace sheaf
