// Between the holders of a sealing draft, for the parts that one of them missed. It needs the node right.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/copy.h"

namespace sheaf {

inline constexpr uint16_t kReplayUpload = 905;  // ReplayUpload -> ReplayedRows, or kNotFound

// Asks for one WriteRows of an upload that the peer has in full. Any such peer can send the next.
struct ReplayUpload {
  CopyKey draft;
  Uid upload;
  uint64_t sequence = 0;
  SHEAF_FIELDS(draft, upload, sequence)
};

struct ReplayedRows {
  std::vector<RecordBatch> batches;
  std::optional<std::vector<TableTally>> tally;  // the writer's, once `sequence` is past its last message
  SHEAF_FIELDS(batches, tally)
};

}  // namespace sheaf
