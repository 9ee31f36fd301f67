// The commands that measure: `run`, `load` and `merge`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/options.h"

namespace sheaf::bench {

struct OutputOptions {
  bool json = false;
  std::string timeline;
  std::string save;
};

struct RunOptions {
  std::string workload;
  SystemOptions system;
  OutputOptions output;
  std::string program;
  std::string work_parent;

  std::optional<double> rate;
  std::string rates;  // Separated by commas.
  bool find_max = false;
  std::optional<double> guess;
  bool no_confirm = false;
  bool stop_early = false;

  std::optional<double> duration_s;
  double probe_s = 3;
  bool calm = false;
  bool no_faults = false;
  bool breakdown = false;
  bool overload = false;
  double overload_factor = 2;
  std::optional<uint32_t> trainers, delta_rows, min_copies;
  std::optional<uint64_t> seed;
  std::optional<double> start_unix_s;
};

// Each must be called before the process has any other thread. A run that misses the gate is printed, and is
// then an error.
Status RunBenchmark(RunOptions options);
Status LoadCluster(RunOptions options);
Status MergeTallies(const std::vector<std::string>& paths, const OutputOptions& output);

}  // namespace sheaf::bench
