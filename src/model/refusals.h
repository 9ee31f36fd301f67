// The refusals of a shard call that tell a reader of a removal. They are told by their text. Nodes of
// release 6ff5b9c never send RemovedError(), so they cannot overrule a server that is cut off.
#pragma once

#include "model/identity.h"
#include "sheaf/status.h"

namespace sheaf {

// For a version that was discarded or whose model was dropped.
Status RemovedError(uint64_t version);
// A reader's, so also a router's, whose view is past the version and lacks it.
Status RetiredError(uint64_t version, uint64_t newest);
// A router's, for a model that it has never served, which may be new.
Status UnservedModelError();

// Whether a refusal outranks the word of a server that is cut off. Merely lacking a copy does not.
bool TellsOfRemoval(const Status& refusal, Health refuser);

}  // namespace sheaf
