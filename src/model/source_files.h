// What a publisher finds out about one table's files, and the controller compares with the publish before.
#pragma once

#include <cstdint>

#include "base/codec.h"

namespace sheaf {

struct SourceFiles {
  uint32_t count = 0;
  bool listed = false;          // each is in a list of checksums
  bool allow_unlisted = false;  // the caller said to do without that
  bool complete = false;        // a list, an index, a total or a count of rows shows that none is missing
  SHEAF_FIELDS(count, listed, allow_unlisted, complete)
};

}  // namespace sheaf
