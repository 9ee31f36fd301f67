// Catalogs as the first release stored them, in etcd and on shard nodes.
#pragma once

#include "protocol/catalog.h"

namespace sheaf {

// The same catalog in today's format, not yet validated. It has no witnesses, and its stamp says so.
Result<Catalog> ConvertFormat1(ByteSpan stored);

}  // namespace sheaf
