// Lets rows be read and converted while the earlier ones are sent (journal/casting.md).
#pragma once

#include "input/input.h"

namespace sheaf {

using RowProducer = std::function<Status(const RowVisitor&)>;

// As produce(visit), and `visit` runs on the caller's thread. The producer runs on another, and is at most a
// few chunks ahead.
Status VisitRowsReadAhead(const RowProducer& produce, const RowVisitor& visit);

}  // namespace sheaf
