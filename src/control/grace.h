// How long readers get to prepare for a version (model/cut_over.h).
#pragma once

#include <cstdint>

#include "control/term.h"

namespace sheaf {

// For the saved versions after `before` and up to `current`. Zero if no client is reading what they replace.
Duration ChooseGrace(const Term& term, uint64_t before, uint64_t current);

}  // namespace sheaf
