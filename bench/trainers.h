// The writers of a workload's stream: threads of one process, each with a Publisher that it keeps.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/codec.h"
#include "bench/workload.h"

namespace sheaf::bench {

inline constexpr const char* kTrainersCommand = "trainers";

struct TrainerOrders {
  std::string workload, cluster;
  StreamSpec stream;
  Duration start{};  // On the machine's steady clock.
  Duration length{};
  SHEAF_FIELDS(workload, cluster, stream, start, length)
};

// Times count from the start. A writer that is behind begins each delta as soon as the last has returned.
struct StreamedDelta {
  uint64_t number = 0;  // As in StreamRows.
  uint64_t version = 0;
  Status failure;
  uint64_t rows = 0, bytes = 0;
  double due_s = 0, began_s = 0, opened_s = 0, uploaded_s = 0, returned_s = 0;
  SHEAF_FIELDS(number, version, failure, rows, bytes, due_s, began_s, opened_s, uploaded_s, returned_s)
};

struct Training {
  std::vector<StreamedDelta> deltas;  // In the order of their versions, so failures come first.
  double cpu_s = 0;
};

// Their numbers and due times. The workload must have a stream.
std::vector<StreamedDelta> DeltasDue(const WorkloadSpec& spec, Duration length);

// Runs this program's kTrainersCommand, on the caller's cores, and waits for it.
Result<Training> RunTrainers(const TrainerOrders& orders);
// That command. It reads its orders from standard input.
Status Train();

}  // namespace sheaf::bench
