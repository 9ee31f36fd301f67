// The rankers of `fleet`, a few to a process. Each connects by itself, at a set time.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "bench/client_spec.h"
#include "bench/playback.h"

namespace sheaf::bench {

struct RankerGroup {
  std::string workload;
  std::string playback;  // Its start is set.
  ClientSpec spec;
  std::vector<std::string> client_files;  // Rankers take them in turn.
  Duration connects_at{};
  Duration deadline{};
  SHEAF_FIELDS(workload, playback, spec, client_files, connects_at, deadline)
};

// The processes end with the playback, or with the calling thread. An attempt that is due before its ranker
// has connected is not sent.
Result<std::vector<pid_t>> StartRankerGroup(const RankerGroup& group, const std::filesystem::path& work_dir);

inline constexpr const char* kFleetRankersCommand = "fleet-rankers";
Status RunFleetRankers(const std::string& group_file);

}  // namespace sheaf::bench
