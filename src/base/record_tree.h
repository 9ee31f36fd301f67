// Stores an encoding as many small records, most of which its next state will share.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/outline.h"

namespace sheaf {

// One piece of an encoding, less the pieces within it.
struct TreeRecord {
  std::string text;
  // Where in `text` each of those belongs, in order, and its record's name.
  std::vector<std::pair<uint32_t, uint64_t>> holes;
  SHEAF_FIELDS(text, holes)
};

struct RecordTree {
  uint64_t checksum = 0;  // of the whole encoding
  TreeRecord root;
  // Encoded TreeRecords, each named by its checksum. So equal pieces share one, and none is ever rewritten.
  std::map<uint64_t, std::string> records;
};

RecordTree SplitIntoRecords(const Outlined& whole);

// The encoding. Records that it does not need are ignored. kCorrupt if one is missing or damaged.
Result<Bytes> JoinRecords(const RecordTree& tree);

}  // namespace sheaf
